# K336: Harmless migrations always conflict beside inserts

Status: fixed

- **Found by:** independent testing of the fixes of K314 and K315
- **Symptom:** Beside busy inserts, several migrations that 0.2.1 commits got 40001 in every attempt: a count after a backfill, batches by key, a backfill beside a change of a second table, and statements that `ROLLBACK TO` had undone. No release had this bug.
- **Cause:** The fixes of K314 and K315 counted every query, of every row of its table, against every changed table.
- **Earlier, partial fix:** Five rules narrow them.
  - `ROLLBACK TO` restores the record of queries and writes. Rows that the client has received still count.
  - A plain `SELECT` counts once a write follows that may depend on it. A write by key of an unchanged table, such as a tool's version, is not taken for one.
  - At `READ COMMITTED`, only commits on the key ranges that were read count. The read of an index or of a missing key counts as one of the whole table.
  - A table of which only the columns change is not checked against queries that stay within another changed table.
  - A copy between unchanged tables is not a write that the changed table's writers could notice.
- **Its cost:** A value that the client selects and then stores by key in an unchanged table can be out of date, as in any write skew. A writer of two changed tables may follow the migration in one and precede it in the other.
- **What that left open:** Sent statement by statement beside busy inserts, these still get 40001, where 0.2.1 commits. Each can store a result that PostgreSQL cannot, except the last. As one query string they commit, unless `ROLLBACK TO` or over 256 KiB of output prevents the rerun.
  - At `READ COMMITTED`, two queries of the whole busy table before or in a backfill: two backfills, a count and a backfill, or `CREATE TABLE AS` and a backfill.
  - A backfill of a column whose default is not constant, or changes afterwards. In a pipeline it commits, and writers wait for its rerun and its build.
  - A change of the table, and then an update of its older columns in a range with inserts.
  - At `REPEATABLE READ`, which records no key ranges, the same in any range.
- **Also left open:** Independent testing found four more harmless forms, which were not attempted. Batches by key range conflict if the transaction also has a count after them, a `max(id)` before its first change, or a backfill that `ROLLBACK TO` has undone, because the key ranges are those of all its reads. So does a backfill beside an insert into a second changed table, because one flag records the writes of all changed tables.
  - A query string with a backfill that also drops, renames or alters an idle table runs twice (K332). The writers wait for the second run.
  - After a backfill beside inserts, a true error of class 21, 22 or 23 in a savepoint can arrive as 40001, although `ROLLBACK TO` and the commit then succeed. The check of K331 counts the failed statement. Without that, an error that a writer's row has caused would pass as the migration's own, and the client might skip the statement and commit.
- **Failed attempt:** No such rerun if the string writes only the new columns of one table, because no other table gains a row. But a swap by `RENAME` gives a name other rows, and independent testing lost a payment that way. It was undone.
- **Fix:** Writers wait, so no order has to be found for them. All these rules are deleted. See [table locks](../table-locks.md).
- **Test:** `TestHarmlessMigrationsCommitBesideAnInsert`, `TestMigrationPrecedesAnInsertThatItHasNotSeen`, `TestChangeOfAnIdleTableCausesNoRerunOfABackfill`, `TestUpdateOfAnotherRangeCommitsBesideAnInsert`, `TestBackfillWithAnUnrelatedStatementCommitsBesideAnInsert` and `TestErrorInASavepointKeepsItsCodeBesideAnInsert` in `internal/integration/ddl`
