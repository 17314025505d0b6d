# K17: The console drops errors, and its zoom slides

Status: fixed

- **Found by:** independent testing of the console
- **Symptom:** Statements beyond the 25th vanished with their errors, syntax errors were counted nowhere, and a zoomed range moved to other keys after splits and merges.
- **Cause:** Gateways and the console truncated their lists. Only parsed statements were recorded. The zoom was a pair of indexes of regions.
- **Fix:** Both lists sum their remainder in one row, and texts that cannot be parsed share another. The zoom is a pair of keys.
- **Cost:** None known.
- **Test:** `TestStatementTotalsIncludeThoseNotListed` and `TestLargeClusterShowsItsOutliers` in `internal/console`, `TestSummaryCountsErrorsBeyondItsLimit` in `internal/sql/activity`, and the console's part of `TestMonitoring` in `cmd/tessel`
