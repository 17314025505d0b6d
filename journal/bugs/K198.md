# K198: A repair waits 5 minutes if no store can take the replica

Status: fixed

- **Found by:** review of the fix of K129
- **Symptom:** With three stores, one of them drained and with a quarantined replica, `tessel verify --repair` removed one replica, and failed 5 minutes later.
- **Cause:** It waited for a new replica, which meta places only on an active store with free disk space.
- **Fix:** It waits only while there is such a store. Otherwise it removes the other bad replicas too, and fails with a hint.
- **Cost:** None.
- **Test:** `TestRepairBesideDrainedStoreFailsAtOnce` in `internal/integration/recovery`
