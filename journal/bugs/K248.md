# K248: An old meta disk and an empty store create a second first region

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** The only meta node returned on a disk from before the first store. A new store joined, and a client created three tables. When the original stores started, they deleted their rows without saving them.
- **Cause:** Meta created region 1 again under the same cluster ID. Its splits gave it higher epochs than the real regions had, so those counted as stale.
- **Fix:** The first region has a random origin ID, which all its descendants keep. Meta takes only descriptors of its table's origin, and names that in each heartbeat response. A store with replicas of another origin exits with an error, and accepts neither a snapshot nor a removal before that.
- **Rejected:** An ID in meta's cluster record: a meta node of 0.2.0 would not store it, and would refuse all stores after its upgrade. Never creating a first region after a start without a proof: a new cluster that loses power has the same disks.
- **Cost:** 9 bytes in each descriptor of a new cluster. The empty database answers until the operator restores the meta disk, since nothing tells it from a new cluster. Two databases that 0.2.0 has created both have the origin 0.
- **Test:** `TestSecondFirstRegionReplacesNoData` in `internal/integration/recovery`
