# K1452: A store's compactions take its last bytes, and stall it

Status: fixed

- **Found by:** the case of [K1274](K1274.md) with a second index, on real processes.
- **Symptom:** One store stayed at 0 bytes for two minutes, until the table was dropped, while its write of `MANIFEST` waited for space. It completed no flush or compaction meanwhile.
- **Cause:** Concurrent compactions filled the disk. One that had finished waited for space with the manifest's lock held, and Pebble needs that lock before it removes the files of the others.
  The second half was inferred from the log of Pebble's events; no goroutines were dumped.
- **Fix:** Compactions check the free space after each 64 KiB of output, and fail before they take the last 2 MiB, or a sixteenth of a smaller reserve.
- **Cost:** One `statfs` for each 64 KiB that compactions write. A flush or another program can still take the last bytes.
- **Test:** `TestCompactionLeavesSpaceForTheManifest` in `internal/storage`.
