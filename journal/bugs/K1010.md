# K1010: FOR SHARE under a table lock leaves no trace, so it and a writer both commit

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A writer stayed open for over 1 s. A transaction with any table lock read the writer's row `FOR SHARE`, or referred to it after an import into the parent. Both committed, which left an orphan.
- **Cause:** The holder of a table lock requests no row locks. Its writes fail a writer that it has passed, but `readWithoutLocks` recorded nothing for a shared read. A table that it locks only implicitly keeps its definition, so nothing else failed the writer.
- **Fix:** Such a read enters the transaction's lock set as a shared lock that no store knows. The commit then treats it like any other: it writes an empty increment and verifies the row. The search of this path found three more differences from the general one, all fixed:
  - A write under a table lock ignored an earlier shared lock of its row, whose loss then went unnoticed. `checkHistory` asks the leader.
  - A portal from before the table lock took another row of a reused key (K1009). `checkHistory` covers that too.
  - An earlier increment became a put without an exclusive lock, so the holder got 40001 beside other increments. A transaction now locks its incremented rows before its first table lock.
- **Rejected:** Changing the definition of each implicitly locked table would rerun all its open writers, whatever their rows. Treating the read as `FOR UPDATE` would fail other sharers.
- **Cost:** Such a read takes the memory and the commit of a shared lock, except in a truncated or explicitly locked table (K1111).
- **Test:** `holder_rows_test.go` and `TestLostSharedLockFailsAWriteUnderATableLock` in `internal/integration/isolation`.
