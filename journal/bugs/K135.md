# K135: The object ID of an index or check changes when an earlier one is dropped

Status: open

- **Found by:** independent testing of the operator's tools
- **Symptom:** After `DROP INDEX`, a stored `regclass` of a later index of the table named another index.
- **Cause:** The object IDs of indexes and checks followed from their positions in the table's definition.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestStoredRegclassOutlastsTheDropOfAnotherIndex` in `internal/gateway`, an expected failure
