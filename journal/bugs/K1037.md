# K1037: A client that resumes within a transaction skips its other rows

Status: fixed

- **Found by:** reading Debezium's source. Debezium has not been run.
- **Symptom:** Debezium restarts at the LSN of its last stored change, looks for a message with that LSN, and resumes at the next different one. All changes of a transaction had one LSN, so that was the commit.
  At `fe6f8152` it counts the changes with that LSN instead, for PostgreSQL's `COPY`, which needs the same order in each run. Tessel's order depends on the stores' responses.
- **Cause:** A transaction has one timestamp, and the next may have the following one, so there is no room for an LSN for each change.
- **Fix:** No `BEGIN` or change has the LSN at which the client has started: those of that transaction get one less. Debezium's search then finds no match, and at the commit falls back to the transaction's beginning.
  The same holds if its stored commit ends where the next transaction is.
- **Rejected:** Numbering the changes below the commit's LSN. The numbers overlap earlier commits. A stored commit could then match a later change and skip those before it, a sink that keeps the row with the highest LSN could keep a stale one,
  and `pg_recvlogical --endpos` would write changes from after its position.
- **Cost:** Such a client gets its last transaction twice, which Debezium's contract allows. One that resumes at the end of a commit gets nothing twice.
- **Test:** `TestClientThatResumesWithinATransactionMissesNoChange` in `internal/integration/changefeed`, with a model of that search.
