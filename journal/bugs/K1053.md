# K1053: A subscription cannot go on

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** It stopped or retried for good at a `TRUNCATE` or a restarted copy beside a foreign key, at the temporary slot of a silent gateway, at updates of or beside an identity column, at a unique index of a partition, at a key from `USING INDEX`, and at an invalidated slot.
- **Cause:** Its session had a client's restrictions. Only the process on the main slot was ended. Keys were read from the storage key and the parent's indexes. Every error of the publisher counted as transient.
- **Fix:** Its `UPDATE` and `TRUNCATE` carry a mark that lifts the two restrictions, and have their own entries in the statement cache. The connections of a copy hold a shared advisory lock, by which a successor ends them. The declared key and the partitions' indexes count. A lost slot, and the errors 55000, 42704 and 0A000 of the publisher, stop it. The large insert already passed with the staging of whole transactions.
- **Rejected:** Finding the connections by `application_name` alone: subscriptions of two clusters may share it.
- **Test:** `TestChangesThatClientsMayNotMakeAreApplied`, `TestUniqueKeysOutsideTheTableDefinitionAreRespected`, `TestCopyOfAnIsolatedGatewayIsEnded` and `TestInvalidatedSlotStops` in `internal/integration/subscription`.
