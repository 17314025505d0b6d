# K314: A rebuild from another table loses a write

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** `TRUNCATE balances` and an `INSERT ... SELECT` from `entries` in one transaction lost the balance of a payment that wrote both tables meanwhile. So did `DROP` and `CREATE`.
- **Cause:** The check of K2 covered only the reads of the replaced table itself.
- **Fix:** If a changed table was written during the migration, the commit must prove one of the two orders that PostgreSQL's lock allows. The writer comes first if the migration's queries, of any table, have missed no write. K315 has the other order. Otherwise the migration is rerun with the lock held, or fails with 40001. `internal/sql/catalog/table_reads.go` has the rule.
- **Rejected:** A conflict for every outdated query, whether or not a changed table was written. The rerun locks only the changed tables, so a rebuild from a busy source would never commit. A lock from the statement on, as in PostgreSQL, would let an open transaction block writers.
- **Cost:** After a write of a changed table, the commit scans the recent keys of the queried tables while it holds the lock. Such a migration fails with 40001 if it cannot be rerun. Beside four busy writers, a rebuild from 20,000 rows in one query string committed in 0.11 s, against 0.07 s before, in one run each.
- **Limits:** K332 is about a transaction that writes no row of the changed table. K331, K333, K334 and K336 correct this fix and that of K315. K336 lists the migrations that 0.2.1 commits beside inserts, and that now get 40001.
- **Superseded:** [Table locks](../table-locks.md) have replaced this fix.
- **Test:** `TestRebuildFromAnotherTableLosesNoWrite`, `TestMigrationBesideAWriterHasASerialResult`, `TestGeneratedMigrationBesideAWriterHasASerialResult` and `TestRebuildCommitsBesideAWriterOfItsSource` in `internal/integration/ddl`
