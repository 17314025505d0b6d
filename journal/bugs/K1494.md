# K1494: The rerun of a migration at REPEATABLE READ misses committed rows

Status: fixed

- **Found by:** independent testing, in a checked history with a paused gateway. Release 0.5.2 has it too.
- **Symptom:** `BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE ... ADD ...; UPDATE ...; COMMIT`, sent whole, committed without filling 3 of 171 rows. It had been rerun after its table lock had expired, or as the victim of a deadlock.
- **Cause:** A lock of the first statement precedes the snapshot, because that statement takes a new snapshot after it. A rerun takes its snapshot before any statement, which is right only while it keeps its locks. Otherwise it missed the writers that its new lock had waited for.
- **Fix:** If the first statement of a rerun takes a lock after the snapshot, the transaction is rerun once more, with that lock.
- **Rejected:** Letting that statement take the snapshot again, which would drop the row locks and deferrals that the rerun has inherited.
- **Cost:** One more attempt, which ends at its first statement.
- **Test:** `TestRerunOfAMigrationTakesItsSnapshotAfterItsLock` in `internal/integration/ddl`.
