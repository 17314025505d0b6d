# K160: Waiting COPY streams hold all admissions

Status: fixed

- **Found by:** independent testing of queries, before the fix of K22 was released
- **Symptom:** Beside six `COPY` streams that waited for their clients, each statement above 2 MiB waited 5 s in a nearly empty pool.
- **Cause:** An admission reserved up to 32 MiB until its statement ended or returned a row, however long that took and however little it used.
- **Fix:** While less than half of the pool is really in use, waiters revoke the oldest admission, one in each twentieth of the stall timeout (250 ms on a gateway, 3 s on a store). Its holder stays charged for what it uses. Index builds and `ANALYZE` keep theirs, because they size their work by it. Ending the admission at each read from the client was rejected: it exempts fast streams from queueing, and misses long queries.
- **Cost:** A statement whose admission was revoked can get 53200 within the size that it had reserved. Speed was not measured.
- **Test:** `TestWaitingCopyStreamsDoNotStallOtherStatements` in `internal/gateway`, and `TestWaiterRevokesAnAdmissionOnlyWhileThePoolHasRoom` in `internal/admission`
