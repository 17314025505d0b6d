# K540: A large load can fail on stores with little memory

Status: open

- **Found by:** `scripts/run-large-profile` at scales 0.12 and 0.18, below its documented minimum, on 4 busy cores
- **Symptom:** On stores of 144 and 216 MiB, the load fell to a tenth of its rate, and twice failed with 58000. In a third run, stores of 144 MiB reached 201 to 304 MiB. Release 0.3.0 was not run at these sizes.
- **Cause:** Not proven. Level 0 had up to 21 sublevels, and writes waited for compactions. A log entry with a file is about as large as such a store's memtable.
- **Workaround:** Give the stores more memory. With 960 MiB, 27 million rows loaded without an error.
- **Test:** None. It takes minutes and gigabytes on real processes.
