# K21: Work goes on after a cancellation or a timeout

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** Long statements, expressions and values kept a node busy long after `statement_timeout`, or exhausted its memory.
- **Cause:** Cancellation was checked between batches, and one batch could be 4,096 rows of 100,000 terms, or one call on 60 MB. Parsing ran outside the timeout.
- **Fix:** Large plans are evaluated on a few rows at a time. Calls report their working memory before they allocate it, and check for a cancellation by the bytes that they process. A large text is parsed on a goroutine that the statement need not wait for. The first attempt missed the keys of an exchange: 40,000 of them still ended a store.
- **Cost:** The C parser cannot be interrupted, and finishes in the background with its memory charged. Speed was not measured.
- **Test:** `TestCallsReportTheirWorkingMemoryBeforeTheyAllocateIt` in `internal/integration/memory`. `TestLongExpressionsRunOnAFewRowsAtATime` checks only the results, and also passes without the fix.
