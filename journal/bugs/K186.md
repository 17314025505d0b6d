# K186: Queries after many writes take quadratic time

Status: fixed

- **Found by:** a review of the cost of [K137](K137.md)
- **Symptom:** At `READ COMMITTED`, after 10,000 inserts, each look-up of that table in the same transaction took about 50 ms. Never released.
- **Cause:** Each statement checked all written keys of its tables against its snapshot.
- **Fix:** A read checks the writes that it meets, the row of each such index entry, and the unique entries of each such row. Only those can make a result show a row or a unique value twice. If the other writes are few, it checks them too, which saves requests. A read that meets no write sees its snapshot alone, and a conflict then shows later.
- **Cost:** Milliseconds per query after 10,000 inserts into a table with two indexes, one run each on a shared machine:

  | Query | 0.1.0 | Before | After |
  | --- | --- | --- | --- |
  | By primary key | 0.2 | 52 | 2.6 |
  | By a non-unique index | 1.2 | 47 | 4.7 |
  | Scan of a range with all written rows | 13 | 56 | 54 |

- **Test:** `TestLookUpAfterManyWritesChecksOnlyRelatedWrites` in `internal/gateway`
