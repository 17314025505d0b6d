# K303: A repair replaces two complete replicas with the damaged one

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A replica had lost 2,000 old inserts and a deletion, and a client incremented the deleted row. `verify --repair` replaced the other two. No release had this.
- **Cause:** An attempt at [K218](K218.md) took each recent version for a committed write. Each replica checks a prewrite when it applies it, so only the damaged one had that of the increment.
- **Fix:** The attempt was undone. An operator now chooses the source.
- **Cost:** None.
- **Test:** `TestVerifyReplacesDamagedReplicaWithAdditionalVersion` in `internal/integration/recovery`
