# K1240: The move of a large region from a saturated triple does not end

Status: fixed for growing ends and filled regions

- **Found by:** the routing table after two runs of 0.5.0 on 90 machines.
- **Symptom:** A region of 4 MB, and then the busiest merchant's end of 6.5 MB, had four replicas on two triples when the load had ended. Such a region cannot split, and gives the saturated machines further peers.
- **Cause:** A snapshot above 1 MiB runs at the lowest thread priority, and a move needs three. This was inferred from the code and the regions' states; the snapshots were not traced.
- **Fix:** A store reports the newest key of a range with increasing keys. Meta splits there, and moves only the small right part. Filled regions stay while a machine of their triple is over 82% busy, and a hot region waits for no cold one.
  A large hot region without increasing keys is still copied whole.
- **Test:** `TestOnlyTheNewestRowsOfAGrowingEndLeaveASaturatedTriple` in `internal/meta/placement`, and `TestGrowingEndMovesWithoutItsOlderRows` in `internal/testcluster`.
