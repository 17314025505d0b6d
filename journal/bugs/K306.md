# K306: An earlier `WITH` item counts as a reference

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** An item with one reference was stored, and failed on an excluded row. No release had this bug.
- **Cause:** [K288](K288.md) missed the table that the item shadows if an earlier item read it.
- **Fix:** The names in all earlier definitions do not count either.
- **Cost:** None.
- **Test:** `testdata/queries/shared_with_items.sql` in `internal/sql/sqltest`
