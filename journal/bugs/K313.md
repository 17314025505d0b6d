# K313: A key condition sees the setting that its select list changes

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT coalesce((SELECT set_config('app.id', '2', false)::int), 0) FROM items WHERE id = current_setting('app.id')::int` returned two rows. PostgreSQL and 0.2.0 return one. Without the subquery, 0.2.0 was wrong too, and an `UPDATE` could change further rows.
- **Cause:** Since [K136](K136.md), `current_setting` is volatile in a statement that calls `set_config`, so a condition reads it for each row. PostgreSQL reads it once for a key bound and for a condition without columns. 0.2.0 hid that for a subquery, because it filtered a whole batch first; since [K244](K244.md), rows pass one at a time.
- **Fix:** Such a call keeps its first result, in a lazy parameter. It stays volatile, so the plan and the moment of the first call are unchanged. Other conditions, correlated subqueries and recursive terms still read the setting for each row, as a sequential scan of PostgreSQL does.
- **Failed attempts:** Reading the setting before the query needed rules for every side effect that may precede the scan, and left more statements wrong. Keeping the result in a condition without columns of a left join broke 6 statements, because PostgreSQL repeats that one.
- **Cost:** None measured. The condition still does not narrow the scan.
- **Test:** `TestKeyConditionIgnoresSettingOfALazySubquery` and `TestScanReadsASettingOnce` in `internal/sql/sqltest`
