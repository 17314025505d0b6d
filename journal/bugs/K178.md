# K178: A canceled commit keeps its locks while its primary's region is unavailable

Status: fixed

- **Found by:** independent testing of the manual
- **Symptom:** If the primary key's region has no majority, a `COMMIT` with a `statement_timeout` of 1 s fails after 2.0 s. With 2.3 s it fails after 3.3 s, and a read of its row in a healthy region waits 3.7 s, although the locks should be released after 2.5 s.
- **Cause:** `committer.run` recorded the rollback in the background only after a stall ([K74](K74.md)). After any other error it waited up to `rollbackTimeout` (1 s) for the primary's region before it released the other locks.
- **Fix:** A canceled commit records it in the background too. A conflict or a duplicate key still waits for the record, at most 1 s.
- **Cost:** The client can get the cancellation's error before the rollback is recorded, so its next statement can briefly meet those locks.
- **Test:** `TestCanceledCommitDoesNotBlockReadsOfAvailableRegions` in `internal/txn`
