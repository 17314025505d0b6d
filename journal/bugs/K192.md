# K192: verify ignores older versions

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A replica had lost a version under 0.1.0 (K43), and the row was updated again. `verify` passed it, and a read in the past returned half of a transaction.
- **Cause:** The checksum covered only the rows visible at one new timestamp.
- **Fix:** It also covers the key and commit timestamp of each version that is readable above the GC safe point, with committed locks counted as versions. If the replicas' safe points differ, all repeat the checksum from the highest.
- **Cost:** A second pass over each region's versions.
- **Test:** `TestVerifyRepairsReplicaWithoutOlderVersion` in `internal/integration/recovery`, and `TestRandomHistoriesMatchCommitOrder` in `internal/mvcc`
