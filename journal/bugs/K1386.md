# K1386: A commit repeats a slow check without a bound

Status: fixed

- **Found by:** a tester, as part of [K1385](K1385.md). On release 0.5.1, a commit after `FOR SHARE` of 400,000 rows took 24 s.
- **Symptom:** A transaction with several hundred thousand `FOR SHARE` locks stayed in `COMMIT`, with its locks, until a cancel or `statement_timeout`. References to a parent that the transaction has altered take such locks too.
- **Cause:** The check of a commit is valid for `timeouts.CommitCheckValidity`, 2 s. If it took longer and a read had passed that limit, the commit was refused, and `decisionSender.send` repeated the whole check, any number of times.
- **Fix:** Each attempt verifies its shared locks once. That follows the prewrite of their empty increments, which refuse every put, deletion and other increment until the attempt's outcome. So the result cannot expire; only the checks of tables and leases do, and those are quick.
  A new attempt has new locks and verifies again. As a bound for any other slow check, the tenth refusal rolls the attempt back.
- **Rejected:** The bound alone, which would only have turned the wait into an error.
- **Cost:** A commit that is refused ten times in a row, which takes at least 20 s, is retried or gets 40001.
- **Test:** `TestEachAttemptVerifiesSharedLocksOnce`, `TestNoWriterPassesALostSharedLockBeforeARepeatedCheck` and `TestCommitEndsIfEveryCheckExpires` in `internal/txn`.
