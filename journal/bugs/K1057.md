# K1057: The migration guide calls equal tables different, and fails for newer dumps

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** The comparison failed without a message for a composite key or another collation. A dump of PostgreSQL 17 or later failed at `SET transaction_timeout`.
- **Cause:** `ORDER BY 1` leaves ties open and depends on the collation. The setting was unknown.
- **Fix:** Each table's lines are sorted by byte outside the database, and a difference names the table. `transaction_timeout` accepts 0. The guide also publishes partitions through their root, and ends with the error of a stopped subscription instead of waiting forever.
- **Test:** `TestMigrationGuideMovesCompositeKeysAndRepositionedSequences` in `cmd/tessel`, and `TestSchemaOfATunedPublisherLoads` in `internal/integration/subscription`.
