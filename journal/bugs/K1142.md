# K1142: A subscriber that fills a column of a table without a key itself keeps other values

Status: open

- **Found by:** the fix of [K1141](K1141.md)
- **Symptom:** Both sides run `ADD token uuid DEFAULT gen_random_uuid()` on a table without a primary key that has partitions, a filter or references. The subscriber keeps its own values, and PostgreSQL silently skips the later deletes and updates of those rows. Release 0.4.0 doubled them.
- **Cause:** The subscriber finds such a row by all of its columns, and the publisher does not know one of the values.
- **Tried:** The updates of K1141 match no row there. Nor can a delete, so only `TRUNCATE` reaches these rows.
- **Considered:** `TRUNCATE` fails for a referenced table, and removes the rows of other filters and of expired partitions, which may have no other copy. A record of removed partitions would not make it safe: after a migration, the old server may have partitions that Tessel never had.
- **Workaround:** Add the column to the subscriber without the default, or copy the table again.
- **Test:** `TestVolatileDefaultOnBothSidesKeepsASubscriberEqual` in `internal/integration/changefeed`, an expected failure.
