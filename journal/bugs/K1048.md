# K1048: An upsert after a pipelined duplicate insert loops forever

Status: fixed

- **Found by:** independent testing of 0.4.0, with generated transactions.
- **Symptom:** In one pipeline, an insert of an existing primary key was followed by an upsert on the stored row's unique value. The gateway spun, with its row locks held.
- **Cause:** The first insert leaves its check to the commit, and hides the stored row. The upsert found the stored index entry, then a row without that value, and started again, as it does when another transaction has just changed the row.
- **Fix:** The upsert keeps the row's lock, so the same entry cannot point to that row again unless the buffer hides a stored one. That is now a conflict. The rerun checks its inserts, and gives PostgreSQL's result. The same rule ends the loop after a lost lock.
- **Rejected:** A bound on the attempts would also fail an upsert that many writers overtake.
- **Cost:** None.
- **Test:** `TestUpsertEndsAfterAnUncheckedInsertHasHiddenItsRow` in `internal/integration/isolation`.
