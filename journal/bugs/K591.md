# K591: The timeout of an import is reported 6 s late

Status: fixed

- **Found by:** the history checker
- **Symptom:** After `statement_timeout` in a transaction with staged rows in a region without a majority, the client got 57014 about 6 s late.
- **Cause:** The session waited for the rollback and then for the resolution of its stagings, each with its own timeout.
- **Fix:** It waits 1 s for both together, and they finish in the background.
- **Cost:** A statement that is repeated at once may wait for the staged rows of its first attempt.
- **Test:** `TestTimeoutOfAnImportIsReportedWithoutItsRegion` in `internal/integration/queries`.
