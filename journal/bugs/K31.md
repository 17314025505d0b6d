# K31: Writers wait for the whole clean-up of a large crashed transaction

Status: fixed

- **Found by:** independent testing of concurrency
- **Symptom:** The locks of a crashed transaction of 4 million rows outlived the 5 s of P5.
- **Cause:** A blocked writer proposed the same resolution as the sweeper, which goes through all chunks in key order. The sweeper decided no other transaction meanwhile.
- **Fix:** A writer names the keys that block it, and only their chunks are resolved. The sweeper interrupts a resolution after 1 s to decide others. The clean-up itself still grows with the size, which the documents state. With 3.5 million rows, the most that fit into the 12 GiB of the test cluster, the writer of the last row finished 2.3 s after the kill of the gateway, and 0.1 s after `abandon_after_primary`; no lock was left after 5 s (one run each). The documented 2 s a million come from an earlier run on busy cores.
- **Cost:** The sweeper pauses for 250 ms after each second of a clean-up.
- **Test:** `TestWritersDoNotWaitForCleanUpOfLargeTransaction` in `internal/store`
