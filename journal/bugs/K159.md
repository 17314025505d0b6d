# K159: A driver's statement cache fills the memory pool

Status: fixed

- **Found by:** independent testing of queries, before the fix of K20 was released
- **Symptom:** Ten idle asyncpg connections with cached `IN` lists made statements of all sessions wait 5 s and fail with 53200.
- **Cause:** The fix of K20 charged the syntax tree and the plan of a named statement for its whole life, and nothing bounded their sum below the pool's size.
- **Fix:** Those trees and plans get an eighth of the pool. A further statement keeps only its text and its description, and is parsed again, or found in the statement cache, when it is bound or executed. Queued executions share one tree through a weak pointer.
- **Cost:** Such a statement can cost a parse and a plan for each execution. The share goes to the statements that came first, not to the busiest. Speed was not measured.
- **Test:** `TestPreparedStatementsBeyondTheirShareAreParsedAgain` in `internal/integration/memory`. `TestPreparedStatementsHoldMemoryUntilTheyAreClosed` asserted the bug, and now fills the pool with texts. A review found that this left the trees unchecked, which `TestRetainedSyntaxTreeHoldsMemoryUntilItIsClosed` covers.
