# K256: No garbage collection while the meta leader keeps changing

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With terms of 7 s and a retention of 40 s, no version was deleted in 170 s.
- **Cause:** Each term began with a whole interval between two rounds.
- **Fix:** Every meta node notes when it has applied the start of a round, and a new leader waits only for the rest of the interval.
- **Cost:** A round that is due can start directly after an election.
- **Test:** `TestGarbageCollectionKeepsUpDespiteMetaFailovers` in `internal/testcluster`
