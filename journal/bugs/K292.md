# K292: New column names change stored views

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** After an upgrade, the view `SELECT name, (SELECT * FROM batch) FROM items ORDER BY id DESC LIMIT 1` returned another row. No release had this bug.
- **Cause:** A view is stored as text. With the fix of [K254](K254.md), its second output was named `id`, which `ORDER BY` prefers to an input column.
- **Fix:** That fix was undone.
- **Cost:** K254 needed another fix, which leaves the names in stored views alone.
- **Test:** `TestUnnamedSubqueryKeepsItsNameInAView` in `internal/sql/sqltest`
