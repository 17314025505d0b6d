# K133: The catalogs report defaults in the client's spelling

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After the fix of K6, `column_default` returned `NEXTVAL(...)`, which JDBC and SQLAlchemy do not recognize as a generated column. No release had this bug.
- **Cause:** The catalog stored the client's text unchanged.
- **Fix:** Unquoted names and boolean constants are stored in lower case. The text is still checked to parse to the same tree.
- **Cost:** None known.
- **Test:** `TestCatalogReportsDefaultsInLowerCase` in `internal/integration/ddl`
