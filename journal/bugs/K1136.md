# K1136: A subscription's lag returns to zero at each reconnection

Status: fixed

- **Found by:** independent testing. 0.4.0 has it too.
- **Symptom:** With a commit of 25 s ago still missing, the lag was 4 s, the time since the reconnection. A subscription that kept failing raised no alert.
- **Cause:** A keepalive whose LSN stood still counted as "nothing to decode". A new sender reports the confirmed LSN while it reads the log before it.
- **Fix:** The time comes only from a query of the flushed position, once a keepalive has reached that LSN, or follows a moment at which the sender was waiting for more log.
- **Rejected:** The LSN alone: the flushed position may lie within a record of an open transaction, and the lag of an idle publisher would grow until its next flush.
- **Cost:** An idle subscription sends five more small queries a second.
- **Test:** `TestAppliedTimeStaysBeforeTheBacklogAfterAReconnection` in `internal/integration/subscription`.
