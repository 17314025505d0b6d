# L11: The feed omits a rewrite and later changes in a publication without deletes or inserts

Status: fixed

- **Found by:** reading; the manual stated it
- **Symptom:** Such a publication got neither a rewrite nor the transaction's later changes of that table.
- **Cause:** The new key prefix has the copy and the later changes together, and could be sent only as inserts.
- **Fix:** The feed sends the difference between the rows of the two prefixes ([K1034](K1034.md)).
- **Kept:** A write to a partition after its `DETACH` is still sent as the parent's. A transaction that detaches the default partition, moves its rows into the parent and attaches it again needs those deletes.
  The transactions of a batch share their versions, so they remain one transaction.
- **Test:** `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`, with the seeds that publish no deletes.
