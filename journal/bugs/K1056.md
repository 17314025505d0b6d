# K1056: A resumed continuous backup is "damaged", and its expiry fails on a 404

Status: fixed

- **Found by:** independent testing of 0.4.0, each in 2 of 2 runs.
- **Symptom:** Between a second `start` and the end of its full backup, a restore without a time failed with XX001, and nothing named the last covered time. On a service that answers 404 to the deletion of a missing key, `expire` failed with 58030.
- **Cause:** The default time was the end of the newest piece, to which no full backup led, and `start` reset the record. The expiry deletes the key of each directory, which need not exist.
- **Fix:** The first piece after a start has `starts_log`. If the log leads back to such a piece and no full backup, the default is the end before that gap. Using the last restorable time in every case was rejected, because a lost piece would then silently give an older state. The error for any gap names both of its ends, also in the logs of 0.4.0. The record keeps the earlier coverage until the new full backup. A deletion ignores `NoSuchKey`.
- **Cost:** Optional fields in a piece and in the record. A restore without a time lists the log twice.
- **Test:** `TestResumedBackupWithoutFullBackupEndsAtEarlierCoverage` in `internal/integration/backup`, and `TestRemovalOfMissingKeySucceeds` in `internal/backup/archive`.
