# K1168: `expire` under another spelling of the location leaves `covered_from`

Status: fixed

- **Found by:** independent testing of 0.5.0, in 2 of 2 runs.
- **Symptom:** With a trailing slash, the files were deleted, and `covered_from` named a time that failed with 22023.
- **Cause:** `Job.Expire` compared the URLs as text.
- **Fix:** It also accepts a location with the record's owner file.
- **Cost:** One request.
- **Test:** `TestExpiryUnderAnotherSpellingAdvancesCoveredTime` in `internal/integration/backup`.
