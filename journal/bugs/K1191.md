# K1191: A pending insert gets the later default of a new column

Status: fixed

- **Found by:** independent testing of the fix of [K1028](K1028.md).
- **Symptom:** After `ADD fee int DEFAULT 3` and `ALTER fee DROP DEFAULT` on both sides, an insert from before the migration had NULL here and 3 on the publisher, in the state `streaming`.
- **Cause:** The insert lacks the column, so it got the present default. The check of the new column read only the committed rows.
- **Fix:** The table's state records the publisher's `attmissingval`, and an insert that lacks the column gets that value. The check first waits for the running batches. Stopping if the default differs was rejected, because this migration is common. The column's missing value here was rejected, because nothing proves it equal if the table is empty.
- **Cost:** One stored value for each added column. A change of either catalog drains the running batches. Not timed.
- **Test:** `TestPendingInsertGetsTheMissingValueOfANewColumn` in `internal/integration/subscription`. No test forces the race with a running batch.
