# K276: EXPLAIN and CREATE TABLE of long statements ignore a timeout

Status: fixed

- **Found by:** independent testing of the limits
- **Symptom:** `EXPLAIN` of a `CASE` with 30,000 branches, and `CREATE TABLE` with 50,000 columns or 10,000 checks, ran to their end, long after the timeout.
- **Cause:** The text of a `CASE` was copied for each branch. `CREATE TABLE` compared each name with all earlier ones, and checked its limits only at the end. Neither checked for a cancellation.
- **Fix:** The branches are joined once, and `EXPLAIN` checks at each node. `CREATE TABLE` checks its limits before each column and constraint, and for a cancellation before each constraint.
- **Cost:** A statement beyond a limit reports that, and no longer an error in a later element.
- **Test:** `TestCreateTableStopsAtTheLimitOfItsElements` in `internal/integration/ddl`
