# K288: A stored `WITH` item fails on an excluded row

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A division by zero in a row that the query excludes failed it with 22012. No release had this bug.
- **Cause:** The fix of [K253](K253.md) stored an item despite `NOT MATERIALIZED`, and the table that an item shadows counted as a second reference. The fix of [K238](K238.md) kept a select list with a lazy reference out of its guarding `CASE`.
- **Fix:** The names in an item's own definition do not count, and with `NOT MATERIALIZED` only volatile InitPlans do. The guards of [K138](K138.md) cover the select list.
- **Cost:** None.
- **Test:** `testdata/queries/shared_with_items.sql` and `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
