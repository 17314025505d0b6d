# K294: A node exits when a disk write fails

Status: open

- **Found by:** independent testing of the operator's tools
- **Symptom:** A node exits if another program fills its disk beyond the reserve, or a write fails. No commit is lost, and the other replicas go on.
- **Cause:** Pebble treats a failed write of its log as fatal, and a replica cannot skip a committed entry. A store also exits on a damaged sstable, on purpose: queries would otherwise fail there on every attempt.
- **Fix:** None; only analysed. The node would have to stop its replicas and open the engine again, which equals a restart.
- **Cost:** None.
- **Test:** `TestWriteToFullDiskReturnsError` in `internal/storage`, an expected failure
