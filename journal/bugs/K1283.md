# K1283: Failed calls open the window of a store

Status: fixed

- **Found by:** a review of the [reactions to slowness](../reactions-to-slowness.md)
- **Symptom:** The batches for a failed store grew with each failure, so a store that had been silent for 0.6 s got its whole backlog when it answered again.
- **Cause:** A call that failed at once counted as an answer, and so as capacity.
- **Fix:** It returns its credits, and changes no estimate.
- **Cost:** The backlog of a store without a successor fails at the pace of the minimum window.
- **Test:** `TestFailedCallsDoNotOpenTheWindow` in `internal/txn/batch`
