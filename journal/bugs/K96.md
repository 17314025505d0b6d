# K96: Stored regclass values name other tables after a restore

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A restored `regclass` column named other tables, without an error.
- **Cause:** A restore gives each relation a new ID, from which its object ID follows, and copied the rows unchanged.
- **Fix:** The rows of a table with such a column are decoded and translated, and their keys and index entries built again. The translation is a permutation, so no two keys become one.
- **Cost:** Such tables restore more slowly; not measured.
- **Failed attempts:** The first test passed without the fix, because its tables happened to get their old IDs again.
- **Test:** `TestRestoredRegclassValuesNameTheSameRelations` in `internal/integration/backup`
