# K59: A unique index keeps the entry of a deleted row

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** A query through an index that was built beside writes returned a deleted row, and its value could not be inserted again.
- **Cause:** A `DELETE` or `UPDATE` wrote nothing to a building unique index if the key belonged to another row. Once that row had gone, the backfill wrote the entry without a conflict.
- **Fix:** The writer locks the entry's key in that case.
- **Cost:** One more written key, only beside a duplicate during a build.
- **Test:** `TestUniqueBuildKeepsNoEntryOfARemovedValue` in `internal/integration/ddl`
