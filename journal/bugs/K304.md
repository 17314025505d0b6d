# K304: A guard runs for each pair of rows

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `note ILIKE ... OR EXISTS (...)` with an inequality was over 10 times slower than in 0.2.0. No release had this bug.
- **Cause:** The guard of [K138](K138.md) was part of the join condition, and of each operand that can fail.
- **Fix:** The left input computes it as a column. Only the operands of equalities repeat that column.
- **Cost:** The case's 20 million pairs take 0.12 s, and 0.07 s without a guard or arithmetic (best of three).
- **Test:** `TestConditionsStayBehindTheirGuards` in `internal/sql/sqltest`
