# K19: Open cursors and clients that do not read exhaust a gateway

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** A few dozen cursors, or clients that sent `SELECT *` and did not read, took the gateway past twice its limit.
- **Cause:** Pages that had arrived, queued chunks and suspended queries were in no budget.
- **Fix:** They are charged to the node's `admission.MemoryPool`. A page that gets no room is dropped and requested again after a wait, so a waiting query holds nothing.
- **Cost:** With a limit of 1,024 MiB, the 50th cursor on a large table gets 53200, and the gateway peaked at 840 MiB; with 150 stalled clients at 940 MiB. A dropped page is computed twice.
- **Test:** `TestOpenCursorsExhaustThePoolUntilTheyAreClosed` in `internal/integration/memory`
