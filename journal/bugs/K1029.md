# K1029: Changes of two rows that share a key for a moment are merged

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** With a deferrable key on the publisher, inserting a replacement and deleting the old row left the old row. A key here that is shorter than the publisher's did the same.
- **Cause:** Pending changes were found by the key here, which need not be unique there.
- **Fix:** They merge only if the whole replica identity agrees. If that has an unpublished column, pending inserts are written before each update or delete. An intermediate state that the table here cannot hold stops the subscription with 23505.
- **Rejected:** Stopping at every such duplicate: a replacement has a valid order. Comparing all columns always: a partition without `REPLICA IDENTITY FULL` sends NULL for them under a root that has it.
- **Test:** `TestRowsThatShareAKeyForAMomentStayApart` and `TestPartitionWithAnotherIdentityThanItsRoot` in `internal/integration/subscription`.
