# K1286: An outage uses up the retries of a commit that runs alone, or that waits for a lock

Status: fixed

- **Found by:** reading, after the fix of [K442](K442.md)
- **Symptom:** Such a commit got 40001 at the first lock that it met after an outage of over 10 s, although it had waited for no other transaction.
- **Cause:** That fix excused only the time of a batch.
- **Fix:** No wait for an unavailable region or for credits counts toward the 10 s.
- **Cost:** None.
- **Test:** `TestOutageDoesNotUseUpTheRetriesOfConflicts` in `internal/txn`
