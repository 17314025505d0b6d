# K66: nullif and window arguments differ from PostgreSQL

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** `nullif(timestamp, timestamptz)` moved a time in a daylight-saving gap. `ntile` was NULL for a whole partition if its first argument was. `RANGE` refused the interval `1 month -29 days`.
- **Cause:** `nullif` converted its result there and back. `ntile` read only row 0. The sign of an offset was inferred from each shifted key.
- **Fix:** `nullif` converts only for the comparison, `ntile` starts at the first argument that is not NULL, and the offset itself is checked. Empty regex matches were fixed with K10.
- **Cost:** None known.
- **Test:** `TestNullifKeepsSkippedLocalTime` and `testdata/queries/window_arguments.sql` in `internal/sql/sqltest`
