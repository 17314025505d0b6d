# K3: An old disk loses acknowledged writes after a wait of 10 s

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** A store returned on an old copy of its disk, beside one lagging and one unreachable replica. After 10 s the region answered without acknowledged rows.
- **Cause:** Three timeouts replaced a voter's report: for the report itself, for a reported log end, and for 11 campaigns. The disk counter stops rising while a store is cut off from meta, so it did not show the copy's age.
- **Fix:** All three are gone. A replica skips a report only with a proof that its disk is current (a mirror of the sync count in `/dev/shm`, a seal, a fence), if the voter's disk was replaced, or after `tessel node abandon`. The wait shows in the statement's error, the log and `tessel_replication_waiting_replicas`. [The design](../old-disks.md) has the options; here the state of an unfinished recovery is part of the replica's vote record, and a disk that the mirror shows to be old also waits for a replaced voter.
- **Cost:** If two machines lose power and one returns, their common regions wait for the other or for the operator. So does the first start after the upgrade. Each group commit writes one more key and 16 bytes of shared memory; the effect on throughput was not measured. A store that has been silent for 5 s is taken back only after a write at meta. New fields in the host's and the replicas' records.
- **Not covered:** If one replica returns on an old disk after a reboot, and a second has lost its disk, the region resumes without the writes that only those two had. No copy of them is left.
- **Test:** `TestOldStoreDiskWaitsForVoterWithOnlyCopy`, `TestPowerLossOfTwoNodesWaitsForOperator` and `TestProcessCrashBesideLostNodeProceedsAtOnce` in `internal/integration/recovery`; `recovery_test.go` in `internal/replication`; `TestOldDisk` in `internal/protocolmodel`
