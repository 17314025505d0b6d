# K184: Each move of a region restarts the expiry of an abandoned lock

Status: fixed

- **Found by:** independent checking of recorded histories
- **Symptom:** With one move a second to a new leader, a lock outlived 7 s. Under random churn, two took 5.04 and 5.96 s. No data was lost.
- **Cause:** Since the fix of K36, a replica expires no lock that it has had for less than the TTL, and a new replica started that time anew.
- **Fix:** For a lock that came with a snapshot, that protection ended 1.25 s after the lock's expiry. The grace period of [K361](K361.md) has since replaced it.
- **Cost:** A live writer gets 40001 if it has extended nothing for 3.75 s and its primary's region is led by a replica that none of its notices has reached yet.
- **Test:** `TestAbandonedLockExpiresWhileItsRegionMoves` in `internal/integration/isolation`
