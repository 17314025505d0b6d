# K1141: The feed omits a filled column of a table without a key, and the subscriber then skips its deletes

Status: fixed

- **Found by:** independent testing of the fix of [K1034](K1034.md), with PostgreSQL 15 as the subscriber. No release has it.
- **Symptom:** After `ADD token uuid DEFAULT gen_random_uuid()` on a table without a primary key that has partitions, a filter or references, the subscriber kept NULL in that column. No later delete or update matched those rows.
- **Cause:** That fix leaves out each rewrite that changes the identity of rows, because the subscriber repeats it. No subscriber can repeat a volatile default.
- **Fix:** The record of a rewrite lists the columns that it has filled from such a default. The feed sends an update for each row, from the converted row with NULL in those columns to the converted row.
  Both sides come from the new prefix, so the update also matches after a conversion in the same statement, and needs no comparison. It precedes the transaction's later writes.
- **Rejected:** Deletes and inserts, as in 0.4.0: they double the rows of a subscriber that has filled the column itself, whereas an update that matches no row changes nothing.
  Deletes with only the old columns: a PostgreSQL subscriber compares all of its own columns, and takes the missing ones as NULL. `TRUNCATE` and inserts: see [K1142](K1142.md).
- **Cost:** One update for each row, which a subscriber without an index finds by a scan, as it did the deletes of 0.4.0. This was not timed. A publication with deletes gets these updates even if it has no others.
- **Test:** `TestSubscriberGetsTheValuesOfAVolatileDefault`, `TestVolatileDefaultOnBothSidesKeepsASubscriberEqual` and `TestCommitIsTheDifferenceOfEachTablesRows` in `internal/integration/changefeed`.
