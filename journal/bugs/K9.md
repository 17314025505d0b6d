# K9: Grouping sets, DISTINCT ON, subscripts and numbers differ from PostgreSQL

Status: fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** A constant or repeated output was not NULL in the totals of `ROLLUP`. `DISTINCT ON` dropped results of a set-returning function. `jsonb` subscripts, regression aggregates of `real`, extreme powers and a `RANGE` frame at the limit of `bigint` were wrong or failed.
- **Cause:** Grouping keys were matched by value, not by output. Set-returning functions were always joined first. A subscript was bound as `->`. Regressions went through `numeric`, which keeps 6 digits of a `real`. A frame bound was an ordinary sum, which overflows.
- **Fix:** Each output is its own grouping key. A sorted `DISTINCT ON` precedes the functions that no key needs, and such functions keep the order of their input. A subscript is a step of a path. Regressions accumulate `float8` moments. The window operator computes the bound and saturates it. Powers were fixed with the other numeric functions.
- **Cost:** Like other float aggregates, `corr`, `covar_*` and `regr_*` can now vary in their last digits with the row order. The variance of numerics with over 8,191 fractional digits fails with 22003 instead of being rounded. Speed was not measured.
- **Test:** `select_lists.sql`, `float_aggregates.sql`, `window_arguments.sql` and `whole_rows.sql` in `testdata/queries` of `internal/sql/sqltest`
