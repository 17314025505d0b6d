# K165: A filter with a cast is not pushed below a join

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** After the first fix of K86, a join of two tables of 50,000 rows produced all pairs and timed out. No release had this bug.
- **Cause:** The filter was evaluated only together with its guards, which needed both tables.
- **Fix:** That of K164: its copy filters the scan.
- **Cost:** That of K164.
- **Test:** `TestConditionsStayBehindTheirGuards` in `internal/sql/sqltest`
