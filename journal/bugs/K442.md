# K442: A commit that spans the loss of a majority gets 40001 without a conflict

Status: open

- **Found by:** the history checker, once in 9,202 writers of one run (`3d7b3dd6`, seed 440061, profile `locks`, faults of stores only)
- **Symptom:** An interactive `READ COMMITTED` transaction locked and updated a row, inserted two, and sent `COMMIT` 56 ms before four of six stores were killed for 12 s. When they returned, it got 40001, "a concurrent transaction has written or locked key", for one of its new keys. No other transaction had touched that key. It committed nothing, and the next transaction inserted the key.
- **Cause:** Unknown. A guess is that the retry in `commitOnSnapshot` met a lock of its own failed attempt.
- **Failed attempt:** 8 such outages of 5 s, under 6,021 commits of that form on rows of their own, did not repeat it.
- **Workaround:** Retry the transaction.
- **Test:** None that repeats it. The history checker's `writer_waits_for_lock` reports it.
