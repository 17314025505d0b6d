# K195: `substring` reads a `SIMILAR` pattern as a position

Status: fixed

- **Found by:** a lead of independent testing, compared with PostgreSQL
- **Symptom:** `substring(x SIMILAR p ESCAPE e)` failed with 22P02, or gave a wrong result if both literals were digits.
- **Cause:** The only overload with three arguments took integers.
- **Fix:** Two strings are converted as for `SIMILAR TO`. Two parameters without types remain integers, because programs for 0.1.0 may pass a position and a length so; [K243](K243.md) covers `SIMILAR $1 ESCAPE $2`.
- **Cost:** None.
- **Test:** `testdata/queries/expressions.sql` in `internal/sql/sqltest`
