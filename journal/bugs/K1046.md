# K1046: A large DELETE on a nearly full disk ends the stores

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** With 95 MiB free, one `DELETE` of 2.5 million rows made two of three stores exit.
- **Cause:** `needsDiskSpace` exempted deletions of any size, although each writes a version. Garbage collection had no limit either, and a full disk ended the process.
- **Fix:** Heartbeats between stores carry their free space. A leader [slows and then refuses](../full-disks.md) each kind of write at its share of the reserve, and a write without space waits. That statement now fails with 53100 after 4 s, and the next two, of 200,000 rows each, commit.
- **Tests:** `TestEachRemedyForFullDiskLeavesSpaceForTheNext` in `internal/integration/operations`, `TestWritesStopAtTheirShareOfTheReserveDespiteLateReports` in `internal/store`, and `TestFullDiskKeepsNoSpaceForLogs` in `internal/storage`.
