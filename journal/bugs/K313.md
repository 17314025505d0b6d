# K313: A key condition sees the setting that its select list changes

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT coalesce((SELECT set_config('app.id', '2', false)::int), 0) FROM items WHERE id = current_setting('app.id')::int` returns two rows. PostgreSQL and 0.2.0 return one.
- **Cause:** Not traced. It came with the fixes of [K238](K238.md) and [K244](K244.md), since which rows pass one at a time until such a subquery has run.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestKeyConditionIgnoresSettingOfALazySubquery` in `internal/sql/sqltest`, an expected failure
