# K1042: One large UPDATE beside dashboards stops the cluster

Status: fixed

- **Found by:** independent testing of 0.4.0: an `UPDATE` of 400,000 rows that takes locks, beside 300 dashboards.
- **Symptom:** From the commit on, scans and payments failed with 58000 until the dashboards stopped. Stores reached over twice their memory limit.
- **Cause:** Each read copied and sorted all committed locks of its span, at once, uncharged and without a check for cancellation. That starved the resolution that would have removed them.
- **Fix:** A store admits one read with over 16,000 committed locks at a time, charges its patches to the pool, and then pauses for a microsecond for each. The others hold nothing, and take new views every 20 to 200 ms, so the resolution spares most of them the work. The build sorts only overlapping groups, and ends with its request.
- **Rejected:**
  - Patches that are shared by group: each scan would still decode every patched row, and the set changes with each resolved chunk.
  - Waiting for the resolution alone: a lone reader would wait for seconds after a gateway's crash.
  - A slot that lasts until the read is closed: a fragment reads again before it closes its first result, and a backup would hold the slot for long.
- **Cost:** Concurrent scans of those rows wait for a part of the resolution, which takes about 2 s for each million rows. Reads with fewer locks do not change.
- **Test:** `TestReadsOfManyCommittedLocksTakeTurns` in `internal/store`
