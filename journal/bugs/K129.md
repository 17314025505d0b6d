# K129: A quarantined replica counts as healthy

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A drain of another store was accepted, and its stop made the region unavailable. A decommission and `verify --repair` blocked each other. No state or metric showed the quarantine.
- **Cause:** Only the store knew of the quarantine. The removal of a replica did not count a decommissioning store, although that votes.
- **Fix:** Heartbeats carry the quarantined key ranges, and a quarantine returns after meta has them. Drains, the choice of a leader, balancing, merges, the regions' health, the node's state and `/ready` use them. They are key ranges because the replica misses later splits.
- **Rejected:** Treating the whole store as draining. With two quarantined replicas on one of three stores, the first repair would have no target.
- **Cost:** A new field in heartbeats and node records. `/ready` fails until the repair.
- **Test:** `TestDrainDoesNotCountQuarantinedReplica` and `TestDecommissionCompletesBesideQuarantinedReplica` in `internal/integration/recovery`
