# K115: A restore exhausts the memory of a small gateway

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** Restoring 4 million narrow rows took a gateway with a limit of 410 MiB to 850 MiB, in one run.
- **Cause:** It worked on 16 files at a time under any limit, and buffered each in one transaction.
- **Fix:** The statement's memory limit determines the number of files, and a transaction ends at 4 MiB of buffer. The same restore peaked at 374 MiB, in one run.
- **Cost:** A gateway with a limit under 2 GiB restores fewer files at a time. Speed was not measured.
- **Test:** `TestMemoryLimitBoundsConcurrentFiles` in `internal/backup`
