# K1274: Deletions do not free a small disk whose compactions do not fit

Status: open

- **Found by:** repeating the case of [K1272](K1272.md) after its fix.
- **Symptom:** On disks of 300 MiB, with a reserve of 30 MiB, two of three stores stayed at 1 to 6 MiB free, and every `DELETE` failed with 53100. `DROP TABLE` freed them within 15 s. Larger disks were not tried.
- **Cause:** Deleted rows free space only through a compaction, which writes its output before it removes its input, and fails every 5 s without space. One store in that state still had 29 MiB of column segments, which can be rebuilt.
- **Tried:** Freeing the recycled logs (K1272), which is not enough. Writing past such a store after 30 s is in `fbf87e8e`, and was removed: it did not end the state, and in one run two stores stalled and their regions lost the majority.
  In another run of that version, a store had exited for an unknown reason.
- **Not tried:** Removing the segments below a quarter of the reserve, and smaller compactions on a full disk.
- **Tests:** `TestStoreWithoutSpaceForCompactionsRemovesItsSegments` in `internal/integration/operations` is an expected failure. It shows the segments that stay, not the failed compactions.
