# K35: Unexplained waits of 3 to 6.5 s after faults

Status: open

- **Found by:** chaos runs
- **Symptom:** Single waits of 3 to 6.5 s after `isolate-store`, `isolate-gateway`, `pause-store`, `one-way-meta-leader` and two losses of the meta leader, on overloaded machines.
- **Cause:** Unknown: those runs left no trace. Waits of that length had causes in [K32](K32.md), [K33](K33.md), [K74](K74.md), [K185](K185.md) and [K211](K211.md), and the locks of an isolated gateway hold for about 3 s, but nothing shows that these are the same.
- **Fix:** None for those. A wait of 2.5 s was found and removed: when the region of a gateway's outcomes lost its majority, the decisions behind the two requests in flight stayed queued, although their members wrote elsewhere. At 4,000 inserts a second on virtual time, 7 of 14 runs had 5 to 37 such commits. They now leave after 200 ms, once new batches have another range.
- **Tried:** 62 traced seeds with one-way partitions, repeated short isolations and resets [took at most 1.38 s](../failover-tail.md#a-second-search). Virtual time has no overload, in which a suspicion takes up to 3 s by design.
- **A lead:** Disks that all take 250 to 450 ms for a sync give waits of this length after a failover ([K34](K34.md)), and gave them without one ([K1471](K1471.md)). Those runs did not record their syncs.
- **Cost:** In an overload, such a decision repeats its prewrite.
- **Test:** `TestQueuedDecisionsLeaveARangeWithoutMajority` in `internal/txn`. `TestConsecutiveLossesOfMetaLeader` in `internal/simulation` bounds the last case of the symptom, and has not shown the bug.
