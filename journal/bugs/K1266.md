# K1266: An unselective range on an indexed expression costs more than without the index

Status: partly fixed

- **Found by:** independent testing of [speculative plans](../speculative-plans.md), which caused it.
- **Symptom:** On 200,000 rows, `WHERE lower(email) LIKE 'u%' ORDER BY id LIMIT 5` matches all rows, and takes 7 times the CPU time of an equal table without the index. Two ranges on `day::date` take 2.4 to 3.7 times. These are two runs beside other load.
- **Cause:** The lookups had the budget of a whole scan, also where that scan stops early or its expression is cheap. The ratios were 38, 24 and 18.
- **Fix:** Those budgets are smaller. An abandoned attempt also read a page of index entries, up to 4 MiB. Its scan now has the budget as its limit, and is ordered, because an unordered one reads a whole segment (65,536 rows instead of 4,096).
- **Measured:** CPU time of the cluster for one query, background work included, in six sets of 60 from three alternating runs beside other load. The `LIKE` took 9.9 to 17 ms in 0.5.1, and now 3.2 to 8.2; without the index, 1.6 to 4.6. Each set is within 2.2 times that, instead of 3.4 to 6.1.
  The wide ranges on `day::date` take 0.9 to 2.9 times as much as without the index, and took 0.8 to 3.3 times. The original case, which times the first 30 queries after the load, still gave ratios of up to 6.0 in three runs (0.5.1: 12.8).
- **Still open:** An abandoned attempt costs one more request. A range of up to 2,000 rows is always looked up, although a scan of a small table is cheaper: one day with 1,440 of the 200,000 rows takes 2 to 3.8 times the CPU time.
- **Tried:** A minimum budget of 500 instead of 2,000 makes the expected failure pass. It was not kept, and not timed: the minimum also applies to joins, whose estimates can be far too low, and under a `LIMIT`,
  where a range of 501 to 2,000 rows would then scan a table of any size. That risks seconds to save milliseconds.
- **Workaround:** None but dropping the index.
- **Test:** `TestSpeculationYieldsToACheapPlan`, and the expected failure `TestWideRangeOfASmallTableIsScanned`, in `internal/sql/sqltest`.
