# K326: A write overwrites a column that was replaced since its read

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** At `READ COMMITTED`, a transaction read a balance, a migration put another column under that name, and the transaction overwrote that column with a value computed from the old one. That was new since 0.1.0.
- **Cause:** Such a migration writes no row, so no key conflicts, and the write compared only the table's storage with that of earlier reads.
- **Fix:** The write also compares the column that each name refers to. It is rerun, or fails with 40001.
- **Cost:** That also happens if the transaction has read only other columns of the table.
- **Test:** `TestWriteFailsIfAColumnWasReplacedSinceARead` in `internal/integration/ddl`
