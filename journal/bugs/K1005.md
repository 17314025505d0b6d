# K1005: An old meta disk repeats timestamps if the stores were cut off from meta

Status: fixed

- **Found by:** independent testing on real processes (4 of 4 runs).
- **Symptom:** The only meta node returned on an old disk with a slow clock, after the stores had been cut off from it for 15 s. 56 of 74 rows were missing, and increments of them were acknowledged and dropped.
- **Cause:** Meta continued a fixed 1.75 s above the limit in the stores' last heartbeat responses, but stores take commits at any distance above that.
- **Fix:** A store keeps the highest timestamp of its reads and proposals. Each batch of Raft messages carries it, and each group commit writes it, so whoever acknowledges an entry has
  synced its timestamp. The heartbeat reports it.
- **A second cause, found while fixing:** A store repeats one heartbeat until meta answers, so the request that the check accepted could be as old as the partition. The leader now
  answers with a random ID, and counts only a heartbeat that has it.
- **Rejected:** The highest applied commit timestamp. Applied state is not synced, and a store joins before its replicas replay their logs.
- **Limit:** A timestamp that only a read has used is on disk after the store's next sync, within half a second. The margin of 1.75 s remains for that.
- **Cost:** 10 bytes in each batch and sync, and one more round trip in the check.
- **Test:** Two cases of `TestOldMetaDisksDoNotTakeTimestampsBack` in `internal/integration/recovery`, and `TestFollowersSyncTimestampOfProposal` in `internal/replication`.
