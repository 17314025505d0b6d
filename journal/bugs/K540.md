# K540: A large load can fail on stores with little memory

Status: fixed

- **Found by:** `scripts/run-large-profile` at scales 0.12 and 0.18, below its documented minimum, on 4 busy cores
- **Symptom:** On stores of 144 and 216 MiB, the load fell to a tenth of its rate, and twice failed with 58000. In a third run, stores of 144 MiB reached 201 to 304 MiB. Release 0.3.0 was not run at these sizes.
- **Cause:** A log entry with a file was about as large as such a store's memtable. Each one forced a flush, level 0 had up to 21 sublevels, and writes waited for compactions.
- **Fix:** Those files [bypass the engine](../entry-files.md). In one run at scale 0.12, stores of 144 MiB loaded 323,000 rows/s without an error. They peaked at 176 MiB; a node should have 512 MiB.
- **Test:** `TestFilesOfEntriesBypassTheEngineAndSurvivePowerLoss` in `internal/replication` covers the cause. `TestStoresStayWithinTheirMemoryLimit` in `cmd/tessel` loads and scans 5 million rows on stores of 512 MiB, which peaked at 467 to 521 MiB.
