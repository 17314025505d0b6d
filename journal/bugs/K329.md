# K329: The catalog's version goes back on a new cluster

Status: fixed

- **Found by:** independent testing of the core, by reading
- **Symptom:** A `READ COMMITTED` transaction began before a cluster's first schema change, and then replaced a view. Another transaction, with a schema change of its own, still read the old view after that commit. It showed in a Go test of the gateway. No schema change was lost.
- **Cause:** The version key was a new row, so it did not conflict. The transaction stored the timestamp of its first snapshot, which was below the previous version, and `CheckUnchanged` looks for a higher one.
- **Fix:** The version is at least the timestamp of the transaction's last snapshot, which has the previous version.
- **Cost:** None.
- **Test:** `TestChangeThatBeganOnAnEmptyCatalogIsNoticed` in `internal/integration/ddl`
