# K194: `regclass` in an array parameter, `RETURNING` and `CREATE TABLE AS`

Status: fixed

- **Found by:** leads of independent testing, compared with PostgreSQL
- **Symptom:** `$1::regclass[]` refused names with 22P02, `RETURNING` showed the object ID, and `CREATE TABLE AS` stored the name as text, which a rename left stale.
- **Cause:** Only scalar parameters and select lists converted names, and `CREATE TABLE AS` took the type after that conversion.
- **Fix:** Array parameters and `RETURNING` convert them too, and the new column has the type before the conversion.
- **Cost:** Such a parameter is described as `text[]`, and such a `RETURNING` column as `text`. [K252](K252.md) covers `COPY` and declared parameters.
- **Test:** `TestRegclassInParametersAndWrites` in `internal/sql/sqltest`
