# K1101: A commit that its check has refused reports 40003

Status: fixed

- **Found by:** independent testing of 0.4.0 on 90 machines: after a power loss, nine transfers got 40003 with the text of a serialization failure.
- **Symptom:** An unknown outcome, with a misleading message, for a transaction that had not committed.
- **Cause:** A commit whose timestamp has expired repeats its checks. If one failed, the rollback had only 1 s, and its timeout became an unknown outcome with the check's error as the cause, for all members of the decision. This path was reproduced in a test. That it was the one of that run is inferred: no other puts such a text into a 40003.
- **Fix:** That rollback is retried as long as a commit is. An unknown outcome names the failure of the request.
- **Cost:** None.
- **Test:** `TestRefusedCommitWaitsForItsRollback` in `internal/txn`
