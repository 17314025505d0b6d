# K1170: Moves fill the disk of their target

Status: fixed

- **Found by:** independent testing of the operator's tools, on disks of 700 MiB. It came with the partial fix of [K294](K294.md), and was in no release.
- **Symptom:** The moves off one full disk filled its partner in the zone, so that no region took rows in 42 of 53 samples. With regions of 48 MB the target reached 0 bytes.
  A disk that was too small for an equal share was relieved and refilled by the balancer, 4 to 8 times in 100 s.
- **Cause:** Placement knew two flags of a disk and no sizes, and learned of a full disk only after the moves had filled it.
- **Fix:** A heartbeat has the free space and the reserve. A store takes a replica only if the largest region, at twice its size, fits beside the reserve and the moves that the last heartbeat may not include.
  That replaces the flag for a disk that had been full.
- **Mistake in the first version:** A new cluster within the reserve never got its first region, and logged nothing. Independent testing found it. The first region now needs no reserve, and meta logs a shortage.
- **Cost:** A repair waits if every candidate is within a quarter of its minimum and two regions of being full. A full store still gives away more replicas than it must.
- **Test:** `TestMovesOffAFullDiskLeaveTheReserveOfTheirTarget`, `TestFirstRegionNeedsNoReserve` and `TestBalancerLeavesTheReserveOfASmallDisk` in `internal/meta/placement`.
