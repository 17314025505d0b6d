# K1314: A restored partition policy drops restored partitions

Status: fixed

- **Found by:** a lead of the independent testing of 0.5.0. Reproduced on virtual time.
- **Symptom:** Within a second of a whole restore, the policy dropped the partitions that had expired since the backup. Those may be the rows for which it was restored.
- **Cause:** Only a restore into another schema left out the policy.
- **Fix:** The transaction that publishes the tables removes the retention of each policy that has a partition beyond it, and a notice has the statement that resumes it. The policy still creates partitions, so writers go on.
- **Rejected:** Leaving out every retention: a restore of a recent backup would let its tables grow without need.
- **Cost:** Such a table grows until the operator sets the retention again.
- **Test:** `TestRestoredPolicyDropsNoRestoredPartition` in `internal/integration/backup`.
