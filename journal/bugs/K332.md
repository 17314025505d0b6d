# K332: A rebuild loses a write whose UPDATE matched no row

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** A migration rebuilt `balances` from `entries`. Meanwhile a payment inserted an entry and updated a balance that only the rebuild creates. The rebuilt balance lacked the payment. In PostgreSQL, the `UPDATE` waits for the migration and then finds the row.
- **Cause:** The check of K314 applies if the changed table has a new version, and such a writer leaves none.
- **Earlier, partial fix:** If the client has no result of the migration yet, as with one query string, a write of any queried table causes the rerun. That holds the table's lock, which stops such a writer too.
- **Its cost:** Such a rebuild from a busy source runs twice, and the writers of all its changed tables wait for the second run. Beside four writers, a rebuild from 20,000 rows took a median of 0.081 and 0.083 s, against 0.065 and 0.080 s. None of 120 lost a payment, against 119.
- **What that left open:** A migration that cannot be rerun, because it is sent statement by statement or has `ROLLBACK TO`, a cursor or over 256 KiB of output, and a writer that only reads the changed table.
- **Failed attempt:** The same check for every migration. It fixes the first open case, but a rebuild that cannot be rerun then fails after any write of its source, which PostgreSQL allows: `TestRebuildCommitsBesideAWriterOfItsSource` got 40001.
- **Rejected:** A stored marker for each statement that uses a table without writing it. That adds a key, and often a region, to ordinary commits.
- **Fix:** The table is locked from the statement on, and a writer checks every table that it has used. See [table locks](../table-locks.md).
- **Test:** `TestRebuildInOneQueryLosesNoUnmatchedUpdate`, `TestRebuildInABlockLosesNoUnmatchedUpdate` and `TestChangeCommitsAfterAWriterThatOnlyReadsItsTable` in `internal/integration/ddl`
