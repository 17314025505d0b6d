# K53: Variances beside DISTINCT, and aggregates of volatile inputs

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** `stddev` and `variance` were often 0 beside `count(DISTINCT ...)`. `avg(1000) FILTER (WHERE random() < 0.1)` was not 1000.
- **Cause:** `listStates` split a variance that already merges states as if it had one argument. It also copied the arguments and the filter into each state, and each copy called `random()`.
- **Fix:** A merging variance splits into merges of its three states. The binder computes each volatile argument, sort key and filter in a projection below the aggregate, so no later rewrite can repeat it. That also aligns the keys and values of `json_object_agg`.
- **Cost:** Grouping sets over volatile aggregate inputs store their input rows on the gateway. Speed was not measured.
- **Test:** `testdata/queries/split_aggregates.sql` in `internal/sql/sqltest`
