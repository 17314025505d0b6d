# K181: An update is lost if its row changes its key in several commits

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** At `READ COMMITTED`, a transaction read a balance, and later overwrote an acknowledged deposit to it. In between, the row had swapped its key with a new row, or its table was truncated, reloaded and renamed. PostgreSQL allows that at this level, but 0.1.0 did not.
- **Cause:** The row counts as newly inserted (K143). The checks of K174 examine each commit alone, and match tables by name.
- **Fix:** None yet. The fix of K174 was the first attempt. Undoing the fix of K143 would end it, but ordinary updates beside inserts would then never commit.
- **Cost:** None.
- **Test:** `TestRowThatMovesInSeveralCommitsLosesNoUpdate` in `internal/gateway`, an expected failure, covers the swap
