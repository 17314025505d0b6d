# K25: A forgotten transaction holds back garbage collection for ever, and empty segments pile up

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** One idle transaction kept all old versions. A queue left an empty segment file for each former region, and reading its first row passed over every deleted one.
- **Cause:** `idle_in_transaction_session_timeout` defaulted to 0, and did not cover a stalled `COPY` or result. Nothing revisited an empty segment after its region had merged. Short scans never used segments.
- **Fix:** The default is one hour, and covers those stalls. Empty segments are offered to the builder each minute. A short scan turns to segments after 1,024 deleted rows.
- **Cost:** A transaction that idles for an hour is closed unless it sets the timeout to 0. After a million deletions the first row took 6 ms.
- **Test:** `TestForgottenTransactionsEndByDefault` and `TestEmptyRegionsHaveOneSegmentFile` in `internal/integration/memory`; `TestShortScanPassesDeletedRowsThroughSegments` in `internal/scan`
