// Package membership ties a node's disk to an identity in one cluster, and sends its heartbeats.
//
// The node ID is random and lives on the disk, so an empty disk is a new node. An old disk, such as
// a restored backup, has the ID but has lost votes and log entries that other replicas count on. To
// detect it, a node syncs a counter before each heartbeat, and meta records that durably. A node
// first presents the counter that it found: if that is below the recorded one, Join returns
// ErrOldDisk. The counter rises only after that check, so restarts cannot raise it past the record.
//
// A copy from after the last recorded counter passes that check. Package replication deals with it.
package membership
