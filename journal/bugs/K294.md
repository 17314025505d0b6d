# K294: A node exits when a disk write fails

Status: partly fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A node exited if another program filled its disk beyond the reserve. It still exits if a write fails otherwise, or an sstable is damaged. No commit is lost, and the other replicas go on.
- **Cause:** Pebble treats a failed write of its log as fatal, and a replica cannot skip a committed entry. A store also exits on a damaged sstable, on purpose: queries would otherwise fail there on every attempt.
- **Promise:** Only the recovery within 90 s of a healed fault, and only where nothing restarts the node. The systemd unit restarts it every 2 s, without a limit.
- **Check:** With a limit on the file size of one of three stores during 3,000 inserts, that store exited, no insert failed, and the slowest took 743 ms. After its restart, `tessel verify` found all copies equal.
- **Fix:** A write that finds no space [waits for it](../full-disks.md). With all three disks at 0 bytes for 20 s, the stores answered reads and four `CREATE TABLE`, and took rows 3 s after the space had returned.
  Placement moves the replicas off a full disk, as far as [other disks have space](K1170.md).
- **Still open:** The exit after an I/O error, a failed sync or a damaged sstable, and on a full disk while the node starts or stops. After a failed sync, the node would have to stop its replicas and open the engine again, which equals a restart.
  Within one process that is less safe: Pebble fails in the middle of a commit, and cannot be closed from there.
- **Rejected on paper:** Replacing only the replicas that overlap a damaged sstable. A file can also hold votes and logs of other regions, whose loss needs the recovery of a whole disk.
- **Cost:** The moves. A cluster that is nearly full everywhere fills its last free stores sooner. Peers notice a waiting store after 0.5 to 2 s, as a stalled disk.
- **Tests:** `TestWritesWaitForDiskSpaceAndLoseNothing` and `TestWaitForDiskSpaceContinuesWritesAndEnds` in `internal/storage`, and `TestRegionsLeaveFullDiskAndReturnOnlyToAmpleSpace` in `internal/integration/operations`. `TestWriteToFailingDiskReturnsError` in `internal/storage` is an expected failure.
