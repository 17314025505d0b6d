# K46: A reused region ID deletes rows

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** After meta had run on an old, empty or foreign directory, a split timed out, and the rows of its new region were deleted on every replica.
- **Cause:** Meta issued the ID of a region that had been merged away. Each store took its tombstone for proof that the new region had moved on, and cleared the range. A tombstone also made other nodes destroy their replicas. After a loss of state, meta raised its counters by a constant, and only at a store's heartbeat.
- **Fix:** An empty or foreign meta node is another cluster, whose messages are refused (K48). A store sends the highest ID that it knows with each allocation, and after a loss meta continues region IDs and versions at its clock in microseconds, so two starts from one disk differ. A split is proposed only when the leader and a quorum have seen none of its IDs. Another node's tombstone removes a replica only once a descriptor with a later epoch shows who owns its start key.
- **Cost:** One more round trip for each split, and for each removal of a merged replica; not measured. After meta has lost state, region IDs have 16 digits. If an ID were still reused, a store outside that quorum that has seen it drops its own copy of the new region, and cannot hold that region.
- **Failed attempts:** Asking the quorum inside `Host.Split` delayed its proposal past the write that `TestWriteBehindSplitIsRejectedAtApply` queues behind it, so the agent asks first. Creating the new replica despite a tombstone was rejected on paper: a removed replica would return without its votes.
- **Test:** `TestOldMetaDiskReusesNoRegionID` in `internal/testcluster`; `TestSplitRefusesRegionIDThatNodesHaveSeen` and `TestTombstoneOfReusedRegionIDRemovesNoOtherReplica` in `internal/replication`; `TestTwoStartsFromOneOldStateUseDifferentVersionsAndRegionIDs` in `internal/meta`
