# K1210: An upsert of many rows by a unique index takes quadratic time

Status: fixed

- **Found by:** the fault check of 0.4.0, where 9,000 rows took 25 to 100 s.
- **Symptom:** `INSERT ... ON CONFLICT (unique column) DO UPDATE` of 4,000 rows, three quarters of them conflicts, took 25 s. PostgreSQL takes 33 ms.
- **Cause:** For each conflict, the statement released the entry's lock, which visited all its locks so far and sent a notice to every store. It then locked the row in a round trip of its own.
- **Fix:** The conflicting rows, and the entries that their updates change, are [prefetched](../prefetched-writes.md) for 256 proposed rows at a time. Entries are released only before a wait.
- **Test:** `TestPipelinedAndBulkWritesShareRoundTrips` and `TestWaitingUpsertHoldsNoLaterRow` in `internal/integration/isolation`.
