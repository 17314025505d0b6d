# K1142: A subscriber that fills a column of a table without a key itself keeps other values

Status: fixed

- **Found by:** the fix of [K1141](K1141.md)
- **Symptom:** Both sides run `ADD token uuid DEFAULT gen_random_uuid()` on a table without a primary key that has partitions, a filter or references. The subscriber keeps its own values, and PostgreSQL silently skips the later deletes and updates of those rows. Release 0.4.0 doubled them.
- **Cause:** The subscriber finds such a row by all of its columns, and the publisher does not know one of the values.
- **No message makes it equal:** No update or delete matches such a row, and PostgreSQL takes the marker of an unchanged value in an old row as NULL. `TRUNCATE` fails for a referenced table, and removes the rows of other filters and of expired partitions, which may have no other copy.
  Nor can a message fail only at such a subscriber: without a unique index, PostgreSQL fails only on rows that it finds, and it finds more of them if the column is NULL.
- **Fix:** The stream ends at that commit with 55000, and names the table and the column. It passes once the connection has the column in `tessel.unfilled_columns`, by which the operator declares it NULL. The updates of K1141 then deliver the values.
- **Rejected:** A delete and an insert where the table has a unique index: that stops exactly the subscribers that need it, but covers no other table. A new slot as the remedy: it copies all tables and loses the archive. Refusing the `ALTER TABLE`: a publication never makes a write fail.
- **Cost:** Every client, also one that has left the column NULL, stops at such a commit unless it has declared that beforehand. One new setting.
- **Test:** `TestVolatileDefaultOnBothSidesKeepsASubscriberEqual` and `TestVolatileValuesOfAnIdentityEndTheStreamUntilTheyAreDeclared` in `internal/integration/changefeed`.
