# K224: An index shows a row that the transaction has deleted

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** At `READ COMMITTED`, with over 128 written keys in a table, a query through an index returned a row that the transaction had deleted and another had changed. The commit then failed. Never released.
- **Cause:** The first fix of [K186](K186.md) checked only the writes that a read meets. The other commit's new entry lay in a range without any.
- **Fix:** A read skips the check of all writes only if its spans have no commit since the last one.
- **Cost:** That of K186.
- **Test:** `TestLargeTransactionReadsNoCommitThatContradictsItsWrites` in `internal/integration/isolation`
