# K166: A repeated drain skips its check

Status: fixed

- **Found by:** independent testing of the cluster
- **Symptom:** `node drain` of a store that was still drained said that it could stop, although another store had failed.
- **Cause:** An unchanged mode returned before the check.
- **Fix:** Each drain is checked.
- **Cost:** None.
- **Test:** `TestRepeatedDrainChecksMajoritiesAgain` in `internal/testcluster`
