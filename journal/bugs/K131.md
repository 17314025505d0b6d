# K131: One stalled S3 download fails a restore

Status: fixed

- **Found by:** independent testing of restores
- **Symptom:** A body that stopped without closing its connection failed the restore after 5 minutes. A listing that broke off failed a backup.
- **Cause:** The first attempt could use the whole timeout of the file, and listings were not repeated.
- **Fix:** A body may be silent only as long as a response header, 1 minute. Listings and downloads share one retry loop.
- **Cost:** None known.
- **Test:** `TestStalledDownloadIsRepeated` and `TestInterruptedListingIsRepeated` in `internal/backup/archive`
