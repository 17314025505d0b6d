# K261: A clock jump and a failover end the store down time at once

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** After a jump by an hour and a change of the meta leader, a store that had been stopped for 30 s of its 10 minutes lost its replicas.
- **Cause:** Since [K150](K150.md), a new leader adds the silence of earlier terms, which it takes from the oracle's time.
- **Fix:** Time that the oracle skips between two reservations no longer counts.
- **Cost:** Neither does most of the time without a meta leader.
- **Test:** `TestClockJumpDoesNotShortenStoreDownTime` in `internal/testcluster`
