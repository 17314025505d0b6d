# K72: Planning, regclass and jsonb functions ignore a cancellation

Status: fixed

- **Found by:** independent testing of the guards
- **Symptom:** An `ORDER BY` of 30,000 items, a cast of 20 MB to `regclass`, a `jsonb` parameter with large exponents and `jsonb_pretty` ran on after the timeout.
- **Cause:** The planner and the decoding of parameters had no context. Names went through the SQL parser at any length. Several `jsonb` functions take quadratic time within one call.
- **Fix:** The binder checks at each expression and sort key. Long parameters are decoded under the statement's timeout. Paths, containment, key tests, `jsonb_pretty` and the output of numeric arrays check as they work. A search with about 50 kinds of large statement also found `concat_ws` and templates without a bound.
- **Cost:** A computed name may have 4 KiB (42602), and exponents may add 16 MiB to one array or document (54000). The optimizer's passes have no check; none of those statements stayed in them past its timeout.
- **Test:** `TestPlanningEndsAfterACancellation` in `internal/sql/planner`, `TestLongCallsEndAfterACancellation` in `internal/expr`, `TestShortInputsWithHugeResultsAreRefused` in `internal/integration/memory`
