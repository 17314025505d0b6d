# K442: A commit that spans the loss of a majority gets 40001 without a conflict

Status: fixed

- **Found by:** the history checker, once in 9,202 writers of one run (`3d7b3dd6`, seed 440061, profile `locks`, faults of stores only)
- **Symptom:** An interactive `READ COMMITTED` transaction locked and updated a row, inserted two, and sent `COMMIT` 56 ms before four of six stores were killed for 12 s. When they returned, it got 40001, "a concurrent transaction has written or locked key", for one of its new keys. No other transaction had touched that key. It committed nothing, and the next transaction inserted the key.
- **Cause:** A commit retries conflicts for 10 s, and the wait for the region counted toward that. So the first lock after the outage failed it, which in that run can only have been one of its own earlier attempt. The 8 outages of 5 s that were tried first were too short to show it.
- **Fix:** The time of a batch, which waits for no lock, does not count.
- **Related:** [K1286](K1286.md) is the same mistake on two other paths. On 90 machines with 0.4.0, nine transfers got 40003 with the text of a conflict after a power loss. By reading, the commit's repeated check had failed, and its error became the cause of the unknown outcome. Since 0.5.0 that cause is always the failure to send.
- **Cost:** One reading of the clock for each commit.
- **Test:** `TestCommitThatOutlastsAnOutageWaitsForALock` in `internal/txn`, with the lock of an abandoned transaction
