# K76: Regions keep two replicas in one zone

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After a decommission, the outage of a zone, a new zone or a forced move during an outage, regions stayed in two zones, and the loss of one stopped them.
- **Cause:** Repair preferred any store of the copyset to a better one outside, and nothing checked a region again when a better store became active.
- **Fix:** Failure domains rank above the copyset. The scheduler keeps the fewest conflicts that the active stores allow, and checks each region with more, or outside its copyset, whenever a store changes.
- **Cost:** The stores of a copyset without one zone have more than 10 Raft peers until it gets a store there; copysets are not regrouped.
- **Test:** `TestRegionsReturnToThreeZones` in `internal/meta/placement`
