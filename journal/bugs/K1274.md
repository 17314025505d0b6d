# K1274: Deletions do not free a small disk whose compactions do not fit

Status: fixed

- **Found by:** repeating the case of [K1272](K1272.md) after its fix.
- **Symptom:** On disks of 300 MiB, with a reserve of 30 MiB, stores stayed at 1 to 6 MiB free, and every `DELETE` failed with 53100.
- **Causes:**
  1. A compaction writes its output before it removes its input. Files of 4 to 16 MiB, deletion files of 4 MiB and memtables sized by the memory made it larger than the space that deletions leave.
  2. Deleted records of the Raft journal kept up to a third of the disk. Their tombstones are too small for Pebble to compact their level.
  3. Column segments kept their space, although they can be built again.
  4. A failed compaction delayed all others by 5 s, and could [stall the store](K1452.md).
- **Fix:** [Sizes follow the reserve, and a full store reclaims space by itself](../full-disks.md#space-for-compactions).
- **Failed attempt:** Writing past such a store after 30 s is in `fbf87e8e`, and was removed: it did not end the state, and in one run two stores stalled and their regions lost the majority.
- **Cost:** A disk of less than 20 GiB has smaller memtables and files, and so more flushes. On disks of 2 GiB in memory, 500,000 rows with a random index took 25 to 34 s of the stores' CPU time, and 25 to 33 s with 0.5.2 (three alternate runs each, on a busy machine).
  Queries on a store below half of its reserve can lose their segments.
  Pebble can still choose a compaction that does not fit. With an index on random keys, about two thirds of the deletions got 53100 and had to be repeated.
- **Tests:** `TestFilesAndLogsAreSmallBesideASmallReserve` and `TestReclaimSpaceCompactsTheTombstonesOfLargeValues` in `internal/storage`, and `TestStoreWithoutSpaceForCompactionsRemovesItsSegments` in `internal/integration/operations`.
