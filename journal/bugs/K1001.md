# K1001: An increment commits the value of a rolled-back large UPDATE

Status: fixed

- **Found by:** independent testing of 0.4.0, on real processes and without a fault.
- **Symptom:** A transaction staged a large `UPDATE`, incremented one of its rows, and failed in `COMMIT`. Other sessions' increments of that row then included the rolled-back value, on some or all replicas: a balance of 1,000,835 instead of 835.
- **Cause:** The prewrite of the transaction's own increment put its staged version into `incrementedRows`, which lasts while the row has any increment lock. The rollback of the staging left it there. Replicas batch their entries differently, so some had dropped the cache in between. Two related faults were then reproduced on the state machine:
  - The cached version admitted another transaction's increment to a row with a pending change, which a replica without the cache refused.
  - `verifyLeaderCheck` trusted a check from before the rollback or discard of a staging, so replicas differed in their locks.
- **Fix:** No cache takes a version of a pending staging. Each change of a region's list of stagings makes earlier checks of the leader invalid.
- **Rejected:** Clearing the cache at each change of the list. It leaves the first related fault, and would have to write the batch's resolved increments first.
- **Cost:** The prewrites in flight during a change of the list repeat their check. An increment of an own staged row reads Pebble on each replica. Neither was measured.
- **Test:** `TestIncrementDoesNotBuildOnARolledBackChange`, `TestOwnIncrementAdmitsNoOtherToAPendingChange` and `TestCheckFromBeforeTheEndOfAStagingIsRepeated` in `internal/mvcc`. `TestRandomHistoriesMatchCommitOrder` now has own increments of staged rows, failing commits and partial resolutions. Without the fix it failed in 5 of 6 runs of 100 histories; own increments alone, without a step that increments the row of a failed commit, found nothing in one run.
