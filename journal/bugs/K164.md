# K164: A guard moves above a join

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** After the first fix of K86, `high - low > 0` no longer protected a division in an outer query or a join key. No release had this bug.
- **Cause:** A guard that can itself fail was moved behind the conditions on other tables, and so left its scan.
- **Fix:** A copy that treats a data exception as true stays where the condition was.
- **Cost:** The rows that pass evaluate the condition twice.
- **Test:** `TestConditionsStayBehindTheirGuards` in `internal/sql/sqltest`
