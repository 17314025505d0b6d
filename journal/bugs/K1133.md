# K1133: `REFRESH PUBLICATION` discards the pending changes of a table that is no longer listed

Status: fixed

- **Found by:** independent testing.
- **Symptom:** While the subscription was behind, the publisher wrote to a partition and turned on `publish_via_partition_root`. After `REFRESH PUBLICATION WITH (copy_data = false)` the row was missing in the state `streaming`.
- **Cause:** The applier skipped each change of an unlisted table before the LSN of the refresh, also if the table had been subscribed until then.
- **Fix:** With [K1027](K1027.md): such a table stays in the record with `HasLeft`, and gets its changes up to that LSN.
- **Cost:** None.
- **Test:** `TestRefreshWithoutACopyKeepsThePendingChangesOfPartitions` in `internal/integration/subscription`.
