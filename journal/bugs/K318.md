# K318: nextval ignores a setval under max_staleness

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** With `tessel.max_staleness`, `SELECT nextval(...)` returned values below an acknowledged `setval`, and one value twice after a restart of the sequence. It also drew from a sequence that had been dropped and created again, and `SELECT setval(...)` failed with 25006.
- **Cause:** A `SELECT` counts as a read, so it got a stale snapshot. At `READ COMMITTED`, `nextval` took the catalog of that snapshot for the current one.
- **Fix:** In a stale snapshot, `nextval` reads the current definition. If the sequence is gone, or for a `setval`, the transaction is rerun in a fresh snapshot. Both functions are refused with `tessel.read_timestamp`, and no other function changes stored data.
- **Regression:** Independent testing of the fix found that `currval` still used the dropped sequence: it returned 1 after `nextval` had returned 9000. It now makes the same check as `nextval`.
- **Cost:** Such a statement, also one with only `currval`, takes one timestamp, and so waits while meta is unavailable. It gets 40001 if it needs a rerun after rows of its transaction were sent.
- **Test:** `TestSequenceCallsIgnoreMaxStaleness` and `TestCurrvalMatchesNextvalUnderMaxStaleness` in `internal/integration/isolation`
