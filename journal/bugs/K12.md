# K12: A write conflict is reported as a duplicate key

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** A transaction that took its ID from a counter under `FOR UPDATE` sometimes failed with 23505 instead of 40001.
- **Cause:** The first failure of any store ended the prewrite, and the inserted key could come first.
- **Fix:** Before a commit or a statement reports a duplicate, it asks the stores whether a row that the transaction has updated, deleted or locked has a later commit. If so, the error is a conflict.
- **Cost:** A duplicate key that is not rerun costs a timestamp and a read of the written keys. Not measured.
- **Test:** `TestWriteConflictIsNotReportedAsDuplicateKey` in `internal/integration/isolation`
