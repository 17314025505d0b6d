# K1353: A migration stops the subscription of an archive

Status: fixed

- **Found by:** independent testing of the unreleased fix of [K1343](K1343.md) on real processes, with PostgreSQL at the other end.
- **Symptom:** The publication omitted deletes or truncations, and the publisher had removed a row. `ALTER ... TYPE bigint`, `DROP` and `ADD` of a column, or new labels on both sides then stopped the subscription and left the table unreadable. The error advised `TRUNCATE`, which destroys the rows that exist only here. No release has the stop.
- **Cause:** The comparison required equal rows of tables that are meant to differ.
- **Fix:** A comparison that a migration has started (`SourceTable.AllowsExtraRows`) also reads the publisher's row hashes, and requires each of them here. An unlogged period or a restored disk still requires equality, because an extra row may be its damage. The remedy for such a table is `copy_data = false`.
- **Rejected:** Accepting each change to the type that the column has here, as 0.5.1 does. It cannot tell a widening from `USING fee * 100`.
- **Cost:** A second scan on the publisher, 8 bytes of memory for each of its rows, and one more scan here for each 262,144 of them. Twice that many exceeded the size limit of a query in a run with 600,000 rows. Beyond 8,388,608 rows the tables must be equal.
- **Test:** `TestArchiveStreamsAfterMigrationsAndStopsAfterAConversion` in `internal/integration/subscription`.
