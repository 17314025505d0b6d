# K225: A DROP of a missing object removes a later addition of its statement

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `ALTER TABLE t DROP x, ADD x ...` on a table without `x` succeeded and left no `x`. PostgreSQL and 0.1.0 refuse it.
- **Cause:** The fix of K61 moved the drop of a missing object behind all additions, to keep `ADD x DEFAULT 1, ALTER x DROP DEFAULT` working.
- **Fix:** A statement with such a drop, which PostgreSQL always refuses, runs in the written order, as in 0.1.0.
- **Cost:** None.
- **Test:** `TestDropOfAMissingObjectRemovesNoLaterAddition` in `internal/integration/ddl`
