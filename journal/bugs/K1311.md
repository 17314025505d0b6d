# K1311: A subscription misses two column names that the publisher exchanges

Status: fixed

- **Found by:** a lead of the independent testing of 0.5.0, reproduced with PostgreSQL 15.
- **Symptom:** After the publisher had exchanged the names `debit` and `credit`, the earlier rows here had each value under the other name, in the state `streaming`. An exchange that was undone while the subscription was behind did the same to the rows in between.
- **Cause:** Columns were matched by name alone, and each name still had a match.
- **Fix:** A table's state records the column here that has received each of the publisher's column numbers. The subscription stops if a name now leads to another one. A Relation message has no numbers, but is in their order, so a pending change whose names contradict that order stops it too.
- **Rejected:** Comparing the rows after each `RENAME`: an ordinary one would read the table on both sides.
- **Cost:** One optional field for each column in the stored state. A subscription of an earlier release records the present names at its first start.
- **Test:** `TestExchangedColumnNamesStop` in `internal/integration/subscription`.
