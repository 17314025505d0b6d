# K1266: An unselective range on an indexed expression costs more than without the index

Status: partly fixed

- **Found by:** independent testing of [speculative plans](../speculative-plans.md), which caused it.
- **Symptom:** On 200,000 rows, `WHERE lower(email) LIKE 'u%' ORDER BY id LIMIT 5` matches all rows, and takes 7 times the CPU time of an equal table without the index. Two ranges on `day::date` take 2.4 to 3.7 times. These are two runs beside other load.
- **Cause:** The lookups had the budget of a whole scan, also where that scan stops early or its expression is cheap. The ratios were 38, 24 and 18.
- **Fix:** Those budgets are smaller. Open: an abandoned attempt still reads a page of index entries.
- **Workaround:** None but dropping the index.
- **Test:** The plans' budgets have tests. The remaining cost has none.
