# K246: A pipeline erases a concurrent row that violates its new constraint

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A pipeline added a check and wrote to another table. A second session committed a violating row, whose value the pipeline then overwrote. Both committed, where 0.1.0 refused the row.
- **Cause:** Since the fix of K88, statements ran on snapshots for which the constraint was not known to hold. K188, K219 and K236 have the same cause, and two of them had a patch for one snapshot each.
- **Fix:** One rule replaces both patches. Before a statement uses a table, its snapshot is validated against the constraints that the transaction has added, in the rounds of [K167](K167.md): first all rows, then those written since. The entries of a unique index go to a temporary key prefix, which the transaction's writes consult. The commit still builds on its own.
- **Rejected:** Keeping the first snapshot is K5 again. A table lock would let an idle client block writers. Entries in the write buffer limit the table's size.
- **Cost:** A pipeline that uses the table builds its unique index twice, and each new snapshot asks the table's stores for changed keys. Seconds for a constraint on 300,000 rows and 299 updates, one run each on 3 cores of a busy machine:

| | Check, 0.2.0 | Check, now | Unique, 0.2.0 | Unique, now |
| --- | --- | --- | --- | --- |
| By primary key | 0.07 | 0.12 | 0.8 | 2.2 |
| By another column | 0.6 | 1.3 | 1.7 | 3.1 |
| The same, beside 100 writes a second | 0.9 | 2.2 | 2.1 | 7.4 |

- **Superseded:** With [table locks](../table-locks.md), the concurrent writer waits.
- **Test:** `TestWriterFollowsThePipelineThatAddsAConstraint` in `internal/integration/isolation`
