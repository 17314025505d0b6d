# K1369: Two sizes of a backup have no bound

Status: open

- **Found by:** reading, during the fixes of [K1363](K1363.md) and [K1367](K1367.md). Neither was reproduced.
- **Symptom:** A full backup's manifest is one JSON value with an entry for each 4 MiB of rows, outside the memory pool. A restore that takes the definitions above 9/8 of their limit uses up the reserve of partition policies.
- **Tried:** On paper only. Paging the manifest changes the format of every large backup, which releases up to 0.5.2 could then not restore, and the check of its coverage needs all parts at once.
  Charging it to the pool would fail backups that complete today. An entry has about 300 bytes, so a terabyte of rows takes about 75 MB for each copy (extrapolated).
- **Test:** `TestLargeManifestIsStoredInFilesOfBoundedSize` in `internal/backup/archive` is an expected failure. The second symptom has none.
