# K234: A query with a guarded subquery stores its whole result

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A large result with `coalesce(total, (SELECT sum(price * quantity) ...))` failed with 53200 on a gateway without a data directory. No release had this bug.
- **Cause:** The second plan of K138 needed the result of the first to be held back.
- **Fix:** That plan is removed.
- **Cost:** K138 is open again for correlated subqueries under `CASE` and `COALESCE`.
- **Test:** `TestCursorWithGuardedSubqueryStreams` in `internal/sql/sqltest`
