# K1360: A migration commits after `node abandon` has lost its staged rows

Status: fixed

- **Found by:** independent testing of 0.5.1, in 2 of 2 runs.
- **Symptom:** A transaction copied a table and truncated it, or rewrote it. The region of the copy lost its majority and was abandoned. `COMMIT` succeeded, and 10,009 of 20,000 rows remained, although the source had lost nothing.
- **Cause:** Only the commit of a transaction without catalog changes looked at the abandonments, and a restore had a check of its own ([K1014](K1014.md)).
- **Fix:** `catalog.LossCheck` notes the last abandonment before the first write. Both kinds of commit, the publication of an online build and that of a restore fail with 40000 if a later one may have lost the catalog, or a key prefix that they have written or define. That includes the indexes that a transaction builds before its commit. Comparing with the tables' marks was rejected: `accept_data_loss` and the repeated changes of [K1163](K1163.md) must commit on marked tables. An online build continues the check of the transaction that has defined it.
- **Cost:** A transaction that is open across an abandonment and alters an affected table must be run again, even if it has written no row.
- **Test:** `TestMigrationAcrossLossOfItsStagedRowsFails` and `TestOnlineBuildAcrossLossOfItsEntriesFails` in `internal/integration/recovery`.
