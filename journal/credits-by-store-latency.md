# Credits by the store's latency

## The problem

A [window](credits.md) was what a store had answered in 250 ms. In a fleet, a prewrite spends 100 ms or more in gateways and owners, so a hot store that was only a little slow got fewer rows than it could take, and [a slow gateway](bugs/K631.md) far fewer.
The minimum window had the opposite fault. It counted a row of a hot region like one with a log entry of its own, and a saturated triple could not work off the minimums of its nine stores in 2.5 s. Its members then timed out, and were sent again.
Each tick also visited every waiting member.

## The decision

The owner measures each request, and adds that latency to its results. The store could measure too, but would miss the queue in its socket and on its link.

| Rule | Its own gain, in the models of `credits_test.go` |
| --- | --- |
| A window also covers the rest of the round trip, up to 500 ms | With answers 300 ms late, an overloaded store is busy for over 95% of the time instead of 56% |
| An answer of n credits after the time d opens the window to n × 250 ms / d, at most 8 n | 600 ms after a stall of 900 ms, no member waits, instead of 1,488 (2,422 without both rules) |
| A batch's first row in a region costs 4 credits and the others 1, of a minimum that is 4 times as large | A hot region's minimum is 4 times as many rows. The ratio is an estimate, and was not tuned. |
| Above 250 ms, the minimum shrinks with the square of the latency, to an eighth; grants last twice the latency | The longest latency of a store that takes 5 ms for a row is 0.93 s instead of 2.3 |
| Members wait in a heap for the store that blocks them | A tick visits only those of stores with room. Every 100 ms, one look-up for each region finds new leaders. Not timed. |

The fourth rule costs throughput where a latency far above 250 ms does not come from the rows, as with very slow disks: down to an eighth of the minimum window. That was not measured.

With 18 stores on one core and 1,500 transfers/s offered, it changed the members that timed out from 4,635 and 5,435 to 1,532 and 2,591, and the commits a second from 172 and 156 to 300 and 145.

## What failed

| Attempt | Result |
| --- | --- |
| Each answer counts 1 + transit / 250 ms times | A batch takes half of the window, and its answer returned more than all of it. The store's queue reached 1.4 s. The factor now applies to the window, and not to a batch's share. |
| The window does not decay while the store is silent (reasoned, not built) | A saturated store also answers rarely, and its window would grow without a bound. |
| The stall rig on cores that other programs had overloaded | No usable latency. It showed [K1230](bugs/K1230.md). |

## Overload

On 90 machines with the first three rules, 60,000 transfers/s offered committed 30,000, of a capacity of 40,000. The saturated leaders sent two to three times the usual Raft packets, and 60 early results a second.
The fourth rule came after that run.

On three stores and a gateway that shared two cores, single runs of 6 s committed these transfers a second:

| Offered | 4,000 | 8,000 | 12,000 | 24,000 |
| --- | --- | --- | --- | --- |
| 0.5.0 | 3,717 | 3,402 | 2,785 | 3,581 |
| The first three rules | 3,985 | 4,058 | 4,181 | 3,426 |

## Fewer requests for a saturated store

In `855d676d`, a store with a latency above 120 ms got its next small request only after an answer, or after 300 ms, so that more rows would share a log entry. Three alternating pairs, with 18 stores on one core and 1,500 transfers/s offered:

| | Commits a second | Requests in the last two pairs | Members that timed out | Scan p99 in ms |
| --- | --- | --- | --- | --- |
| Without | 201, 225, 252 | 4,736 and 4,627 | 1,538, 1,317, 1,147 | 2,877, 1,669, 1,250 |
| With | 248, 327, 204 | 2,620 and 2,982 | 2,577, 2,676, 2,839 | 1,343, 1,062, 753 |

The next commit removed it, because the rate's gain is within the noise and it never ran on real machines. The wait counted as time outside the store, and so enlarged the windows, which may explain the timeouts.
The next experiment is to count it as the store's latency.
