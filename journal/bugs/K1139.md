# K1139: `TRUNCATE` and `REFRESH PUBLICATION` leave the table empty unless the subscription has stopped

Status: fixed

- **Found by:** independent testing of the remedy of [K1028](K1028.md).
- **Symptom:** On a running or disabled subscription both statements succeeded, and the table got only the later rows.
- **Cause:** Empty tables were copied only in the state `stopped`, which `DISABLE` also ends.
- **Fix:** `REFRESH PUBLICATION` also copies each table that has been copied before, is empty here, and has pages on the publisher.
- **Rejected:** Copying every empty table: `copy_data = false` may have left one empty on purpose. [K1190](K1190.md) covers such a table.
- **Cost:** A table whose rows are all deleted or filtered is copied again at each refresh.
- **Test:** `TestRefreshCopiesATruncatedTableWithoutAStop` in `internal/integration/subscription`.
