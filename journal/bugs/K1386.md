# K1386: A commit repeats a slow check without a bound

Status: open

- **Found by:** a tester, as part of [K1385](K1385.md). On release 0.5.1, a commit after `FOR SHARE` of 400,000 rows took 24 s.
- **Symptom:** A transaction with several hundred thousand `FOR SHARE` locks may stay in `COMMIT`, with its locks, until a cancel or `statement_timeout`. References to a parent that the transaction has altered take such locks too.
- **Cause:** The check of the shared locks is valid for `timeouts.CommitCheckValidity`, 2 s. If it takes longer and a read has passed that limit, the commit is refused, and `decisionSender.send` checks again with a new timestamp, any number of times.
- **Tried:** Nothing, because a change of the commit protocol needs simulation runs. A bound would only turn the wait into an error. The prewritten increments already refuse later writers, so a repetition might skip the shared locks; that is not proven.
- **Workaround:** Lock fewer rows, or commit the parent first.
- **Test:** The expected failure `TestCommitEndsIfEveryCheckExpires` in `internal/txn`.
