# K13: A portal sees writes made after its Bind

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A query that was bound before an `UPDATE` and executed after it returned the updated row.
- **Cause:** A portal took its snapshot at its first `Execute`.
- **Fix:** If any message other than `Describe` or the portal's `Execute` follows the `Bind` of a `SELECT`, the portal keeps the snapshot and the writes of that moment.
- **Cost:** Such a transaction is not rerun, like one with a cursor.
- **Test:** `TestPortalReadsTheSnapshotOfItsBind` in `internal/integration/isolation`
