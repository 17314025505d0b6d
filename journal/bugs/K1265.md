# K1265: An overload commits less than the capacity

Status: partly fixed

- **Found by:** runs on 90 one-core machines.
- **Symptom:** They committed all of 40,000 transfers/s, but 30,000 of 60,000.
- **Cause:** One is reproduced: the queues made the outcome range look stalled, and each of its moves rolled back the open batches. On one machine that wasted a third of the prewrites.
- **Fix:** [Those timeouts follow the latency](../slow-quorums.md), which raised the rate in that overload by 16 to 49%.
- **Open:** The overload was not repeated on many machines. A saturated machine's fixed costs, for scans and requests, do not shrink, so it loses more rows than its share of time. Fewer requests (`855d676d`) showed no gain on one machine, [also with pauses of up to 500 ms](../slow-quorums.md#two-more-attempts-at-a-saturated-store). That change is on the path of every commit of a large cluster, so it needs a run at the full load, which it has not had.
- **Workaround:** Limit the offered rate or the connections.
- **Test:** `TestSlowQuorumCausesNoRepeatedPrewrites` in `internal/txn` covers the fix. `TestSaturatedStoreGetsNoMoreRequestsThanItServes` in `internal/txn/link` is an expected failure for the fixed cost of requests. That of scans has none, because virtual time has no cost of CPU.
