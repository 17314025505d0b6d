# K135: The object ID of an index or check changes when an earlier one is dropped

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After `DROP INDEX`, a stored `regclass` of a later index of the table named another index.
- **Cause:** The object IDs of indexes and checks followed from their positions in the table's definition.
- **Fix:** Each index and check has a number in the definition, which a backup keeps. Those of 0.1.0 are numbered by position, so an upgrade changes no object ID.
- **Cost:** Catalog values of format 2 have new fields. A table has 66 numbers for indexes and 120 for checks, which are assigned in a cycle, so the ID of a dropped one is used again when the cycle next reaches it.
- **Test:** `TestStoredRegclassOutlastsTheDropOfAnotherIndex` and `TestConstraintsKeepTheirObjectIDs` in `internal/integration/ddl`
