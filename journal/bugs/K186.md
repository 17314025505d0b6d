# K186: Queries after many writes take quadratic time

Status: fixed

- **Found by:** a review of the cost of [K137](K137.md)
- **Symptom:** At `READ COMMITTED`, after 10,000 inserts, each look-up of that table in the same transaction took about 50 ms. Never released.
- **Cause:** Each statement checked all written keys of its tables against its snapshot.
- **Fix:** If the writes are many, a read first asks whether its own spans have a commit since the last check. If not, it sees what it would have seen then, and needs no check. A span with over 4,096 rows or several regions counts as changed.
- **Failed attempt:** Checking only the writes that a read meets, and those related to them, caused [K224](K224.md).
- **Cost:** Milliseconds per query after 10,000 inserts into a table with two indexes, one run each on a shared machine:

  | Query | 0.1.0 | Before | After |
  | --- | --- | --- | --- |
  | By primary key | 0.2 | 52 | 2.2 |
  | By a non-unique index | 1.2 | 47 | 3.0 |
  | Scan of a range with all written rows | 13 | 56 | 16 |

  A large scan, or a read of a row that others keep changing, still checks all writes.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace this fix.
- **Test:** `TestLookUpAfterManyWritesFailsOnlyAfterALockIsLost` in `internal/integration/isolation`
