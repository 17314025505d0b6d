# K47: An old meta disk goes unnoticed

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** After a meta node had returned on an old disk, timestamps went back, a gateway used an old schema, and its acknowledged inserts were lost.
- **Cause:** With three nodes, the timeout of K3. With one node, or with only old disks, nothing restored the timestamp limit or the catalog watermark.
- **Fix:** Meta nodes follow the rule of K3. Stores sync the timestamp limit of their last heartbeat, and clients repeat their highest timestamp. A leader that has started without a proof of its disk, or whose group has skipped a voter, issues no timestamp before half of the stores have reported. It then skips 1.75 s past all that it knows, and raises the catalog watermark. Later evidence of a loss has the same effect.
- **Cost:** After a power loss of the meta group, timestamps wait for half of the stores, and can be up to 2.5 s ahead of the clock for about 20 s. Each transaction reads the catalog's version for 10 to 20 s, until a gateway commits an empty change. New fields in heartbeats, timestamp requests and the identity record.
- **Not covered:** All meta disks are old, the clock is behind the lost timestamps, and each store and gateway that has seen one within 1.75 s of the last is down. Closing that needs a store's acknowledgement for every reservation.
- **Test:** `TestOldMetaDisksDoNotRestoreOldSchema`, `TestOldMetaDisksDoNotTakeTimestampsBack` and `TestOldMetaDiskWaitsForVoterWithOnlyCopy` in `internal/integration/recovery`
