# K119: A sealed copy counts as a proof beside an old meta disk

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** A machine with the only meta node and a store returned to a copy from a clean stop. The store voted at once, and acknowledged rows were lost.
- **Cause:** A seal or a fence is true only if meta refuses older disk counters, and an old meta disk has the old counter. It also gave the store too low a bound for the IDs of its lost replicas.
- **Fix:** A meta leader without a proof of its state marks each store's counter as unverified, until that store's next regular heartbeat. A store that starts meanwhile uses neither seal nor fence, and takes the bound from its peers' reports too.
- **Cost:** After a reboot of the whole cluster, also a clean one, a region waits for all of its stores or for the operator. New fields in the node and host records.
- **Test:** `TestCopyWithShutdownMarkerIsNoProofBesideOldMetaDisk` in `internal/integration/recovery`; `TestPeersRaiseRegionIDLimitOfOldMetaState` in `internal/replication`
