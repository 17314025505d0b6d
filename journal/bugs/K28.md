# K28: Nested EXISTS and LATERAL are slow on small tables

Status: disproved as a hang; the plan is still slow

- **Found by:** independent testing of queries
- **Symptom:** A nested `EXISTS` over 10,000 rows gave no answer within 20 s.
- **Cause:** A subquery that refers to two levels runs once for each outer row.
- **Fix:** None. The statement stops when it is told to: with a timeout of 2 s, both 0.1.0 and the current code returned 57014 after 2.002 s. A faster plan is speed work.
- **Cost:** None.
- **Test:** None added.
