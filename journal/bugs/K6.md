# K6: Views, checks and defaults are stored with another meaning

Status: fixed

- **Found by:** an independent comparison with PostgreSQL
- **Symptom:** A view with `(a OR b) IS NULL` returned the rows of `a OR b IS NULL`, a check accepted rows that violate it, and some valid definitions failed with 42601.
- **Cause:** The catalog stored the output of libpg_query's deparser, which omits required parentheses.
- **Fix:** `parser.Excerpter` cuts the client's own text out of the statement, and returns it only after parsing it to the same tree. Date literals are replaced in that text under the same check. The deparser is no longer used.
- **Cost:** The catalogs show the client's spelling and comments. Definitions of 0.1.0 cannot be repaired, because their original text is gone. The time of the additional parses was not measured.
- **Test:** `TestStoredExpressionsKeepTheirMeaning` and `TestStoredDefinitions` in `internal/sql/sqltest`; `TestExtractExpression` in `internal/sql/parser`
