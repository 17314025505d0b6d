# K54: ORDER BY is lost beside a correlated subquery

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** Rows came unsorted after a spill or with a computed `LIMIT`, and so did the elements of `ARRAY(SELECT ... ORDER BY ...)` above 8,192 groups.
- **Cause:** The merge of sorted runs was not stable. A partitioned aggregate partitioned its first rows last. `hasOrder` and `IsUnordered` missed a sort in the right input of the join that computes a limit.
- **Fix:** The merge holds back the ties of later runs. The aggregate partitions from its first row. Both functions follow the right input of a join with a single left row.
- **Cost:** A join above a sorted query with a computed limit runs on the gateway, as it does with a constant limit.
- **Test:** `TestOrderSurvivesJoinsPartitioningAndSpilling` in `internal/sql/sqltest`
