# K253: The references to a `WITH` item see different rows

Status: fixed

- **Found by:** a review of the fixes
- **Symptom:** `WITH w AS (SELECT (SELECT id FROM t LIMIT 1)) TABLE w UNION TABLE w` can return two rows. So can an item with `ARRAY(SELECT ...)` or `string_agg` in a subquery, or with a nested volatile `WITH`.
- **Cause:** Each reference binds its own copy of an item that is not stored, with its own InitPlans. The decision to store it considered only volatile InitPlans, and none that stores rows.
- **Fix:** An item with several references is stored if any InitPlan that a copy would repeat may vary. Aggregates that depend on the row order count as varying.
- **Cost:** Such an item is computed whole, as in PostgreSQL, without the filters of its references.
- **Test:** `testdata/queries/shared_with_items.sql` in `internal/sql/sqltest`. A related suspicion was wrong: a stage with a partial `LIMIT` is never run again (`TestPartialLimitIsNotRepeatable` in `internal/plan`).
