# K162: An IN subquery that guards a later condition takes quadratic time

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** After the fix of K86, a row or correlated `IN` subquery before a condition with arithmetic timed out on 50,000 rows. No release had this bug.
- **Cause:** A guarding subquery became a mark join, whose three-valued test yields no hash keys.
- **Fix:** The subquery is a semi or anti join again. A mark join with one constant row above it holds the guarded condition back.
- **Cost:** None known.
- **Test:** `TestConditionsStayBehindTheirGuards` in `internal/sql/sqltest`
