# K1126: The expiry of a partition fails the writers that have read it

Status: fixed

- **Found by:** independent testing of the fix of K1012, which caused it. No release has it.
- **Symptom:** With an expiry every 2 s, 29 of 4,452 payments that searched the parent got 40001 at their next write. None did before.
- **Cause:** `PartitionReads.HasRemoved` failed each write after a drop, in case it went to a successor of the partition. An expiry leaves none.
- **Fix:** It ignores a partition that is dropped from a table with a retention, if no partition accepts rows of its range.
- **Rejected:** Ignoring each removal without a successor: a writer must conflict with a migration that drops what it has read. Counting only a new default partition as a successor: a migration can move converted rows into an old one.
- **Cost:** None. In a table with a default partition, an expiry still causes a rerun or 40001 (K1128).
- **Test:** `TestExpiryFailsAWriterOnlyIfThePartitionThatItHasReadHasASuccessor` in `internal/integration/ddl`.
