# K294: A node exits when a disk write fails

Status: open

- **Found by:** independent testing of the operator's tools
- **Symptom:** A node exits if another program fills its disk beyond the reserve, or a write fails. No commit is lost, and the other replicas go on.
- **Cause:** Pebble treats a failed write of its log as fatal, and a replica cannot skip a committed entry. A store also exits on a damaged sstable, on purpose: queries would otherwise fail there on every attempt.
- **Promise:** Only the recovery within 90 s of a healed fault, and only where nothing restarts the node. The systemd unit restarts it every 2 s, without a limit.
- **Check:** With a limit on the file size of one of three stores during 3,000 inserts, that store exited, no insert failed, and the slowest took 743 ms. After its restart, `tessel verify` found all copies equal.
- **Fix:** None. The node would have to stop its replicas and open the engine again, which equals a restart. Within one process that is less safe: Pebble fails in the middle of a commit, and cannot be closed from there.
- **Cost:** None.
- **Test:** `TestWriteToFullDiskReturnsError` in `internal/storage`, an expected failure
