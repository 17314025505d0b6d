# K1273: One store without any free space stops the writes of its regions

Status: fixed

- **Found by:** independent testing of the fixes of [K1046](K1046.md) and [K294](K294.md), on real processes. No release has the bug.
- **Symptom:** While another program kept the disk of one of three stores at 0 bytes, all inserts and 99% of the deletions failed with 53100. In 0.5.1 that store exited, and the others went on.
- **Cause:** A leader refused a write if any live replica lacked space. The store got no writes, so it never stalled and stayed live.
- **Fix:** A disk below 1 MiB [limits no write](../full-disks.md#one-exhausted-disk) if a majority of the voters have twice their reserve. The store stalls at the end of its log, and catches up once it has space.
- **Cost:** Inserts can fail with 53100 for under a second when the store stalls, and when it returns, until meta's directory shows its state.
  A store that a compaction takes to 0 bytes gets writes too meanwhile, if its peers have twice their reserve.
- **Tests:** `TestExhaustedDiskStopsWritesOnlyWithoutAHealthyMajority` in `internal/integration/operations`.
