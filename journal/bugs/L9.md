# L9: A store that is short of memory grants row locks without recording them

Status: fixed

- **Found by:** an independent review of the manual's caveats.
- **Symptom:** Once row locks filled their share of a store's memory limit (about a quarter; the manual said 10%), a large transaction's further locks excluded nobody.
- **Cause:** The lock table granted them and forgot them, to keep the statement running. It also counted 200 bytes for a key of any length.
- **Fix:** The store refuses such a lock, and the statement fails with 53200, also under `SKIP LOCKED`. Long keys count in full. Each transaction still gets 1,024 locks, so that a large one cannot stop the small ones. K1010 covers the other half of this caveat, the holder of a table lock.
- **Rejected:** Waiting for memory would deadlock two large transactions.
- **Cost:** A transaction that needs more locks than that share fails. Large writes that are staged release their locks as they go.
- **Test:** `TestStoreRefusesRowLocksBeyondItsMemory` in `internal/integration/isolation`, and `TestLargeTransactionIsBoundedAndReleasedInSteps` in `internal/store/rowlock`.
