# K1: A commit overtakes a schema change

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** A transaction that committed after a concurrent `TRUNCATE` showed its debit and not its credit. Rotating a table lost acknowledged rows.
- **Cause:** The commit compared the table's definition at the oracle's timestamp. The region of its primary key then raised the commit timestamp above that of the change.
- **Fix:** A change locks its tables when it commits, raises the catalog watermark and waits for the commits in flight. A writer looks for table locks after its prewrite, whenever the watermark has moved. `internal/sql/catalog/doc.go` has the argument. The lock is the prewrite of a transaction that never commits, so it expires with its gateway.
- **Cost:** The writers of a table wait during the commit of its change, and for the lock's expiry if that gateway fails. `ALTER TABLE`, `TRUNCATE` and `DROP` need every region of the table. A writer sends no further message while the watermark stays the same. Speed was not measured.
- **Test:** `TestChangeCommitsAfterTheWriterInFlight`, `TestWriterDoesNotOvertakeTheChangeInFlight`, `TestWritersResumeAfterTheGatewayOfAChangeCrashes` and `TestChangeNoticesThatItsLockHasExpired` in `internal/integration/ddl`
