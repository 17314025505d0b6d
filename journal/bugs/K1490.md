# K1490: A disputed region loses its only complete replica

Status: fixed

- **Found by:** independent testing of 0.5.2.
- **Symptom:** After `verify` had made a region disputed, the store with its only complete replica was down for longer than `--store-down-time`. The replica was rebuilt from a damaged one, and the returning store deleted its own. An acknowledged row then remained only in the saved rows.
- **Cause:** `planRepair` spared a disputed region for a decommission and for a better placement, but not for a lost store.
- **Fix:** It keeps the replica of a store that may return. That of a replaced store, or of one that is both down and decommissioned, is rebuilt as before, since a repair needs three running replicas.
- **Cost:** A disputed region with a dead store waits for the operator, as its repair does anyway.
- **Test:** `TestDisputedRegionKeepsTheReplicaOfADownStoreUntilItsDecommission` in `internal/integration/recovery`.
