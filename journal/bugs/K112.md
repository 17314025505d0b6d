# K112: Equal aggregates of volatile calls share one result

Status: fixed

- **Found by:** a lead from independent testing of queries
- **Symptom:** `sum(random()) = sum(random())` was true, and likewise for window functions.
- **Cause:** `Aggregate.Split` and `addWindowCall` merged calls with equal trees.
- **Fix:** Each volatile input of an aggregate is a column of its own (K53), and volatile window calls are not merged.
- **Cost:** None known.
- **Test:** `testdata/queries/split_aggregates.sql` and `volatile_calls.sql` in `internal/sql/sqltest`
