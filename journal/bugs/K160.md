# K160: Waiting COPY streams delay other large statements

Status: open

- **Found by:** independent testing of queries
- **Symptom:** Six `COPY` streams that waited for their clients delayed every statement above 2 MiB by 5 s, on a gateway of 660 MiB. 0.1.0 had no admissions.
- **Cause:** A statement keeps its admission to the memory pool until it ends.
- **Fix:** None. Only accounts that have stopped growing should lose their admissions.
- **Failed attempts:** `dbb9023` revoked the oldest admission while the pool had room. One or two of 48 concurrent streams then failed with 53200, which is worse than a delay, so it was reverted.
- **Cost:** None.
- **Test:** `TestWaitingCopyStreamsDoNotStallOtherStatements` in `internal/gateway`, an expected failure
