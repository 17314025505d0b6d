# K294: A node exits when a disk write fails

Status: partly fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A node exits if another program fills its disk beyond the reserve, or a write fails. No commit is lost, and the other replicas go on.
- **Cause:** Pebble treats a failed write of its log as fatal, and a replica cannot skip a committed entry. A store also exits on a damaged sstable, on purpose: queries would otherwise fail there on every attempt.
- **Promise:** Only the recovery within 90 s of a healed fault, and only where nothing restarts the node. The systemd unit restarts it every 2 s, without a limit.
- **Check:** With a limit on the file size of one of three stores during 3,000 inserts, that store exited, no insert failed, and the slowest took 743 ms. After its restart, `tessel verify` found all copies equal.
- **Fix:** The exit stops no request that the other replicas can serve. The state before it did: a live store below `--min-free-disk` made all its regions refuse rows for as long as an operator took, while a crashed one was replaced after 30 s. Placement now moves the replicas off a full disk, as far as [other disks have space](K1170.md).
- **Still open:** The exit. To go on, the node would have to stop its replicas and open the engine again, which equals a restart. Within one process that is less safe: Pebble fails in the middle of a commit, and cannot be closed from there.
- **Rejected on paper:** Blocking a write until there is space. A failed `fsync` cannot be repeated, Pebble holds its mutex during some writes, and peers notice a stalled disk later than a closed connection. If a majority is full, their stalls start elections, which need writes, so reads would stop anyway.
- **Cost:** The moves. A cluster that is nearly full everywhere fills its last free stores sooner.
- **Test:** `TestRegionsLeaveFullDiskAndReturnOnlyToAmpleSpace` in `internal/integration/operations`, and `TestWriteToFullDiskReturnsError` in `internal/storage`, an expected failure
