# K313: A key condition sees the setting that its select list changes

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `SELECT coalesce((SELECT set_config('app.id', '2', false)::int), 0) FROM items WHERE id = current_setting('app.id')::int` returned two rows. PostgreSQL and 0.2.0 return one. Without the subquery, 0.2.0 was wrong too, and an `UPDATE` could change further rows.
- **Cause:** Since [K136](K136.md), `current_setting` is volatile in a statement that calls `set_config`, so a condition reads it for each row. PostgreSQL reads it once for a key bound and for a condition without columns. 0.2.0 hid that for a subquery, because it filtered a whole batch first; since [K244](K244.md), rows pass one at a time.
- **Fix:** Such a call keeps its first result, in a lazy parameter. It stays volatile, so the plan and the moment of the first call are unchanged. Other conditions, correlated subqueries and recursive terms still read the setting for each row, as a sequential scan of PostgreSQL does. If a query has such a read in a condition, or one in a left join's, none of its calls keeps its result, as in 0.2.1. What that leaves wrong is part of [K238](K238.md).
- **Failed attempts:** Reading the setting before the query needed rules for every side effect that may precede the scan, and left more statements wrong. Keeping the result in a condition without columns of a left join broke 6 statements, because PostgreSQL repeats that one. Keeping it for only some conditions of a query, or for a key bound of a left join, gave rows of neither an index scan nor a sequential scan. Independent testing of the fixes found 7 such regressions from 0.2.1 in 1,695 generated statements.
- **Cost:** None measured. The condition still does not narrow the scan. Where PostgreSQL's rows depend on its plan, they are now those of its index scan; in 0.2.1 they were those of its sequential scan. That also holds over a `MATERIALIZED` item, which Tessel inlines and PostgreSQL always scans, so such a statement is wrong where 0.2.1 was right ([K238](K238.md)).
- **Later:** [One rule](../side-effect-order.md) replaced this fix: no InitPlan is lazy, and a statement whose plan could decide the order is refused.
- **Test:** `TestSettingsInConditions` and `TestUnorderedSideEffectsAreRefusedAndChangeNothing` in `internal/sql/sqltest`
