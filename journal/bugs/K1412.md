# K1412: CREATE VIEW fails if a keyword directly follows an unnamed subquery

Status: fixed

- **Found by:** independent testing of the fix of [K254](K254.md), which caused it. No release had this bug.
- **Symptom:** `CREATE VIEW v AS SELECT (SELECT * FROM one)FROM t` failed with XX000.
- **Cause:** The added alias and the keyword became one word.
- **Fix:** A space separates them.
- **Test:** `TestScalarSubqueryHasTheNameOfItsColumn` in `internal/sql/sqltest`.
