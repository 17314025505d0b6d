// Package abandon is the operator's command that gives up nodes for good, and resumes the regions that have no quorum
// without them. Nothing else takes a voter out of a region's quorums.
//
// Each other store must report its replicas. From those reports alone, the command plans which regions resume and which
// may lack acknowledged writes. It prints the plan, and has the meta group record it, before it changes any replica.
// Meta then refuses each store that has not reported, so a lost history never meets the resumed one.
//
// The command keeps no state of its own, and can be run again after an interruption. It needs no SQL, because the
// catalog or the meta group itself may be among the regions that wait. Package replication has the replicas' side.
package abandon
