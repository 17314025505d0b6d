# A slow quorum is no outage

## The problem

While a zone is down, each region needs both survivors. On 90 machines, one saturated follower cost the cluster two thirds of its commits ([K1284](bugs/K1284.md)).
Its leader had idle time, and reported the first finished region of each request within 30 ms.

The model is `TestSlowQuorumCausesNoRepeatedPrewrites`, on virtual time: one store is down, and a follower reads 67 kB/s. The first version had 6,666 inserts into 16 regions, which need about 20 s of that link.

| Rules | Rows sent | Time | Errors |
| --- | --- | --- | --- |
| Pending rows keep their credits; the prewrite's timeout is extended | 25,174 | 93 s | Hundreds of 58000 |
| Also: the timeouts of the outcome range follow the latency | 6,666 | 22 s | None |

0.5.1 sent 9,484 rows for the 3,000 of the final test.

## The rules

- **A store's latency is its time for half of a prewrite's rows.** The first report hides a slow quorum. The last one would let a single region in a failover shrink the window of all others.
- **Late answers mean a queue.** For 2.5 s after an answer for rows that were 500 ms old, no grant expires and no prewrite times out, up to 10 s. An unavailable region gives no answers, so its rows still lose their credits.
- **The outcome range moves only if some store is faster.** Its timeouts of 30 and 200 ms are at least once and three times the recent peak latency of the batch's fastest store.

## The wrong guess

The first two rules were expected to suffice. But a queue of 250 ms makes the regions of one request finish over 200 ms apart. So the primary lock looked stalled in most batches, the range moved to another key of the same slow store,
and each move rolled back all open batches. Three quarters of the rows were wasted that way. Any overload of all of a gateway's stores had this effect, also without a fault.

## Not built, and what remains

- Windows for each set of replicas would spare the other regions of a leader whose followers differ. Their minimums would add up at an overloaded leader, so a second level is needed. Among copysets of three they equal the store's.
- Before its first late answer, a queue looks like a stall, so the first window may be sent twice.
- With a link so slow that the first window took 10 s, the regions lost their leaders, and 3,700 rows were sent for 625. The first window is the minimum, which no answer has shrunk yet.
