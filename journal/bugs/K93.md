# K93: ON CONFLICT skips a row beside an index build

Status: fixed

- **Found by:** independent checking of client histories
- **Symptom:** Beside index builds, `INSERT ... ON CONFLICT DO NOTHING` committed without a row that the model inserts.
- **Cause:** There are two. The model ignores that table's unique index: in a new run with this symptom, the index was valid just before and after the read timestamp and another row had the value, so the skip was right. But a unique index that was still being built also counted as a conflict, so a row could be skipped for a constraint whose build then failed. The original histories were not examined.
- **Fix:** A conflict in a building index fails with 40001. The checker then found no wrong result among 53,751 in one run of 180 s with the original seed. Its model has one snapshot per transaction, so its transactions that read in several statements ran at REPEATABLE READ.
- **Cost:** The client retries until the build has ended.
- **Test:** `TestOnConflictSkipsNoRowForAnIndexWhoseBuildFails` in `internal/integration/ddl`
