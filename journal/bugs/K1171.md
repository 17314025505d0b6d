# K1171: Commits stall for 200 to 450 ms now and then on one machine

Status: fixed

- **Found by:** comparing 0.5.0 with 0.4.0 at 10,000 transfers/s beside dashboards (`scripts/compare-releases small`).
- **Symptom:** In about half of the runs the commit p99 was over 100 ms: 133, 454 and 17 ms, against 52, 24 and 29 for 0.4.0. All writes of one store stood still for 300 to 670 ms.
- **Cause:** A replica had moved to a store whose memtables still had keys of that range. Pebble's queue held six or more small memtables, so it flushed them inside its commit pipeline before it ingested the snapshot.
  The slow scans of 30,000 regions had [another cause](K1200.md).
- **Fix:** An ingestion that would meet such a queue flushes first, and so waits alone. See [the trace](../one-machine-stalls.md).
- **Test:** `TestWritersDoNotWaitForTheFlushOfAnIngestion` in `internal/storage`.
