# K246: A pipeline erases a concurrent row that violates its new constraint

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** A pipeline added a check and wrote to another table. A second session committed a violating row, whose value the pipeline then overwrote. Both committed, where 0.1.0 refused the row.
- **Cause:** The fix of [K236](K236.md) validates once, but later statements take newer snapshots.
- **Fix:** None yet. A candidate is to validate again before each write to that table in a later snapshot.
- **Cost:** None.
- **Test:** `TestPipelineKeepsConcurrentRowThatViolatesItsCheck` in `internal/gateway`, an expected failure
