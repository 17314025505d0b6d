# K160: Waiting COPY streams delay other large statements

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** Six `COPY` streams that waited for their clients delayed every statement above 2 MiB by 5 s, on a gateway of 660 MiB. 0.1.0 had no admissions.
- **Cause:** A statement keeps its admission to the memory pool until it ends, however long its client takes.
- **Fix:** The pool has a spare admission that no stream can take. One statement at a time gets it while a stream holds an admission, or once all admissions have outlasted the stall timeout, as those of long queries do. Streams have a spare of their own for the second case.
- **Failed attempts:** `dbb9023` revoked the oldest admission while the pool had room. One or two of 48 concurrent streams then failed with 53200, which is worse than a delay, so it was reverted. Revoking only idle streams has the same fault for clients that pause.
- **Cost:** Admissions can reserve up to 32 MiB more than half of the pool. A stream still queues behind other streams, and a query behind other queries, for up to 5 s.
- **Test:** `TestWaitingCopyStreamsDoNotStallOtherStatements` in `internal/integration/memory`, and `TestOneStatementAtATimePassesStreamsAndOldAdmissions` in `internal/admission`
