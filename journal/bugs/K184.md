# K184: Each move of a region restarts the expiry of an abandoned lock

Status: open

- **Found by:** independent checking of recorded histories
- **Symptom:** With one move a second to a new leader, a lock outlived 7 s. Under random churn, two took 5.04 and 5.96 s. No data was lost.
- **Cause:** Since the fix of K36, a replica expires no lock that it has had for less than the TTL, and a new replica starts that time anew.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestAbandonedLockExpiresWhileItsRegionMoves` in `internal/gateway`, marked
