# K15: A build that fails in COMMIT leaves the transaction committed

Status: fixed

- **Found by:** a review of the documents against the promises
- **Symptom:** `COMMIT` returned 40003 for a transaction that had committed without its index.
- **Cause:** The index was built after the commit.
- **Fix:** Unless the index is all that the transaction does, it is built before the commit, under the lock of K1. Its entries go to a reserved key prefix that is deleted unless the transaction commits.
- **Cost:** The table's writers waited during such a build, until the fix of K167.
- **Test:** `TestFailedBuildInACommitCommitsNothing` and `TestIndexBuiltInATransactionAgreesWithTheTable` in `internal/integration/ddl`
