# K257: Each change of the meta leader adds to the delay of garbage collection

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With terms of 9 s and a retention of 20 s, the delay grew by 4 s with each term.
- **Cause:** Since [K151](K151.md), a new leader continued from the safe point, and lost the time since the last round.
- **Fix:** That of [K242](K242.md). Reservations also carry the age of the next sample, so that the lag after a downtime ends across terms too.
- **Cost:** None.
- **Test:** `TestGarbageCollectionKeepsUpDespiteMetaFailovers` in `internal/testcluster`
