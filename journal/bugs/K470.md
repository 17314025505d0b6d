# K470: Two transactions win one idempotency key after a leader fails

Status: fixed

- **Found by:** independent testing before 0.3.0
- **Symptom:** After the failure of a store, a second `INSERT ... ON CONFLICT DO NOTHING RETURNING` got the row while the first transaction was still open. One of them failed at `COMMIT`.
- **Cause:** Row locks were only in the memory of the region's leader.
- **Fix:** Each new leader recovers the locks from the gateways. [row-locks.md](../row-locks.md#locks-that-outlast-their-leader) has the options and the cost.
- **Test:** `TestIdempotencyKeyHasOneWinnerAfterItsLeaderFails` and `TestEachKeyHasOneWinnerUnderStoreFaults` in `internal/integration/isolation`
