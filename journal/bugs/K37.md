# K37: One broken S3 download fails a restore, and an endpoint loses its region

Status: fixed

- **Found by:** independent testing of backups
- **Symptom:** A download that broke off in its body failed the whole restore. An AWS endpoint without `region=` was replaced by that of us-east-1.
- **Cause:** The client repeats only a request that fails before its body, and it derives an AWS host from the region, which defaulted to us-east-1.
- **Fix:** A file is downloaded up to 8 times. The region defaults to the one in the endpoint's host name, and one that contradicts it is refused.
- **Cost:** A download that keeps breaking fails after 6 s more.
- **Test:** `TestInterruptedDownloadIsRepeated` and `TestRegionDefaultsToThatOfTheEndpoint` in `internal/backup/archive`
