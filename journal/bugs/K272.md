# K272: Window results, aggregate results and string functions ignore a timeout

Status: fixed

- **Found by:** independent testing of the limits
- **Symptom:** Sorts and aggregates of long numbers, percentile arrays, a window that repeats a long value, `regexp_replace` and `parse_ident` went on for seconds to minutes after their timeout.
- **Cause:** Operators checked for a cancellation only between batches, whatever one batch cost.
- **Fix:** Sorts, accumulators, the results of aggregates, `generate_series` and these functions count their work in a `types.WorkMeter`. Windows emit batches by size. Kernels leave long numbers to the evaluation by row, which checks. Numbers of very different size are compared without aligning them.
- **Cost:** A filter and a sum over 500,000 numbers wider than 64 bits took 46 and 51 ms, and 31 and 29 ms in 0.2.0 (best of three each, shared machine). Sorts of 500,000 rows took 4% and 17% longer in one such comparison.
- **Test:** `TestAggregatesCheckForACancellationWithinOneBatch` in `internal/exec`, `TestLongCallsEndAfterACancellation` in `internal/expr`, `TestDistantNumericsAreComparedWithoutAligningThem` in `internal/types`
