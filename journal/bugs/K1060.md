# K1060: False 40001 or 23505

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** A restored partition of a table without a primary key could have the hidden keys of a sibling that was created before the restore. An `UPDATE` that moved a row between the two failed with 23505. The other parts are a rolled-back import that refused inserts ([K1102](K1102.md)), and `currval` in a rerun ([K1152](K1152.md)).
- **Cause:** The restore raises the counter only for later keys, and a moved row kept its key.
- **Fix:** A row that changes its partition gets a new hidden key. Queries already tell rows apart by that key together with the partition.
- **Test:** `TestRowOfRestoredPartitionMovesToASiblingWithItsHiddenKey` in `internal/integration/backup`.
