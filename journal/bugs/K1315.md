# K1315: After an outage of meta with lagging clocks, a read can precede a commit that has got 40003

Status: fixed

- **Found by:** reading the fix of [K1003](K1003.md). On virtual time, the first read after such an outage was below the limit of an earlier commit. The late commit itself, which needs a command that is 15 s in transit, was not reproduced.
- **Symptom:** While the oracle is silent, a gateway reports 40003 once the commit's limit is 15 s old. A read after that was not final if the oracle returned below the limit.
- **Cause:** A new term continues at most 0.75 s above the last timestamp unless its clock is further, and the limit is 2 s above. A restarted meta group skips further, so the first test, which crashed it, passed without the fix. It takes a partition.
- **Fix:** Each gateway ([no store](K1472.md)) compares the oracle's progress with its own monotonic clock. If the oracle has lost 6 s between two responses, the gateway uses no timestamp until it has advanced by another 2 s.
- **Rejected:** Starting a term 2 s ahead whenever the outage may have been long: a leader cannot tell from a lagging clock how long it was. Waiting for the oracle without a bound: a commit would hang for the whole outage.
- **Cost:** 2 s more after such an outage, and none with right clocks. A mutex for each batch of timestamps.
- **Limit:** A gateway that has started during the outage has no earlier response to compare with.
- **Test:** `TestReadAfterAnOutageOfMetaIsAboveEachEarlierLimit` in `internal/integration/isolation`.
