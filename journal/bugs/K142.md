# K142: An upsert returns half of another commit

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K5, an upsert or a write by primary key merged the transaction's outdated rows with a newer snapshot.
- **Cause:** Only the frozen view of a query checked the buffered writes against its snapshot.
- **Fix:** The reads of writes make the same check.
- **Cost:** One more round trip for such a write after an earlier one. Not measured.
- **Test:** `TestPointWriteNeverMergesOwnWritesWithConflictingCommit` in `internal/integration/isolation`
