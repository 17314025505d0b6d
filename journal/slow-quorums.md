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
- With a link so slow that the first window took 10 s, 3,700 rows were sent for 625. The first window is the minimum, which no answer has shrunk yet. A timeout [now shrinks it](bugs/K1287.md).

## On real processes

All runs shared a machine whose other work had a load average of 100 to 270, so only large differences count.

**Overload** ([K1265](bugs/K1265.md)). Three stores shared one core, and 6,000 clients each repeated two increments among 120 regions. These are three alternating pairs of 9 s:

| | Commits a second | p99 in s | Members rolled back |
| --- | --- | --- | --- |
| 0.5.1 | 4,693; 4,283; 4,994 | 4.3; 6.6; 4.0 | 23,066; 26,131; 24,319 |
| With these rules | 6,217; 6,367; 5,801 | 2.1; 2.6; 2.5 | 40; 112; 75 |

**One triple is throttled** by signals for 20 s, while its load goes on. A table on other stores kept its rate and its latency in all three runs.

| Stores; the triple runs | Its own writers | Normal latency after the end |
| --- | --- | --- |
| 9; 5 ms of each 200 | 1,400 of 2,000 a second, no error | Within 4 s |
| 18; 5 ms of each 400 | 230 of 1,000 a second, no error | Within 2 s |
| 9; 40 ms of each 940, which counts as a failure | 220 of 1,000 a second, and 198 got 58000 | Within 2 s |

**An overload ends.** A cluster on two cores had 4,000 payers, 200 clients with inserts of 200 kB and 300 writers of hot rows for 12 s. A steady 500 payments a second took 2 s meanwhile. They took their usual 20 ms again
6 to 8 s after the last arrival, when the waiting inserts had committed. The queue of the hottest row needed 10 s.

**Hot rows.** One row passed 90 to 140 transactions a second, whether 2 or 500 waited for it. With 500 writers on 300 skewed rows, the rate falls from 650 to 300 a second as nearly all of them come to wait for the hottest.
That wait is their number times a commit, which explains the minute that was seen on saturated cores. The fall to 20 a second needs two rows in random order, and is the time to find their deadlocks.

## Two more attempts at a saturated store

On 90 machines, a triple that lost 55% of its cores delivered a third of its rows, and its leader sent as many packets as before.

| Attempt | Result |
| --- | --- |
| A full window stays closed until 40% of it is free, for larger batches | 6,436 against 6,217 commits a second in one pair. Not kept. |
| `855d676d` again, with a pause of up to 500 ms, on 18 stores that shared two cores | 1,900 requests instead of 5,200, and a latency of the stores of 205 instead of 335 ms. But 2,781 and 2,674 commits a second, against 2,474 and 3,139. Packets cost little on one machine. |
| The minimum window does not shrink, in that cluster | 2,597 a second; 2,649 with the pauses, and 3,080 with a queue of 600 ms too. All are within the noise. |
