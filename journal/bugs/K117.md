# K117: A scan's segment build fills the disk and stops writes

Status: fixed

- **Found by:** independent testing
- **Symptom:** After a scan on a nearly full disk, the store refused rows.
- **Cause:** Segment files and temporary files could take the disk down to half of `--min-free-disk`, below the point at which rows are refused.
- **Fix:** Each write of such a file is refused if it would leave less than the minimum and its margin.
- **Cost:** On such a disk, scans read the row store and spills fail earlier. The case was not run again on a real file system.
- **Test:** `TestQueriesDoNotMakeAStoreRefuseWrites` in `internal/server`
