# K222: An aborted merge leaves a region frozen beside a quarantined replica

Status: fixed

- **Found by:** a review of the code
- **Symptom:** The right region of an aborted merge served nothing for as long as it was led by the store whose left replica is quarantined. The left region kept its pending merge, which refuses the removal of that replica.
- **Cause:** Only the left replica on the node of the right region's leader can propose the unfreeze, and a quarantined replica learns of no abort. The first check of a merge accepted such a replica, so each attempt froze the right region and then failed.
- **Fix:** The first check refuses a quarantined left replica. A quarantine can still fall after that check, so a frozen leader whose left replica is quarantined also transfers its leadership.
- **Cost:** None without a quarantine.
- **Test:** `TestMergeWithQuarantinedLeftReplicaFreezesNothing` and `TestAbortedMergeUnfreezesRegionWhoseLeaderHasNoLeftReplica` in `internal/replication`
