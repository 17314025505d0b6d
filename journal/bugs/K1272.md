# K1272: A store that its own rows have filled never frees its recycled logs

Status: fixed

- **Found by:** independent testing of the fixes of [K1046](K1046.md) and [K294](K294.md), on real processes. No release has the bug.
- **Symptom:** After a large `DELETE` on disks of 300 MiB, one store stayed at 2 MiB free, and every `DELETE` and `INSERT` failed with 53100.
- **Cause:** Recycled logs held most of 86 MiB. Only the start of a new log removes one, and the periodic flush was skipped below 4 MiB of free space.
- **Fix:** `HasSpaceForNewLog` counts the recycled logs as space.
- **Not covered:** It counts their sizes, not the blocks that are preallocated beyond them. A store below 4 MiB with less than 4 MiB of recycled logs still does not flush. Compactions that do not fit are [K1274](K1274.md).
- **Tests:** `TestFullDiskFlushesUntilRecycledLogsAreRemoved` in `internal/storage`.
