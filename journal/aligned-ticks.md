# Ticks in phase

## The problem

On 90 one-core machines at 25,000 transfers/s, a commit took 170 to 200 ms at the median, although a store answered in under 16. It waited for its gateway's tick, and then for the ticks of the owners of about four stores.
Those ran freely, so the latest of the four was nearly a whole tick away. The results then trickled in, and a batch took seven decisions.

## The decision

All gateways start their batches when the database's clock is at a multiple of the tick, and all owners send their requests a fifth of a tick later. A batch that misses them waits for the next, as before.
This holds only for the full tick of a cluster with owners, because a shorter one differs among the gateways. The pause between the requests to a slow machine is rounded down to whole ticks; its bound rose from 100 to 120 ms, which is two ticks of a fleet.

| Option | Result |
| --- | --- |
| A short tick at the gateways, a long one at the owners (reasoned, not built) | Saves half of the gateway's tick at most, and multiplies the messages between gateways |
| Ticks by the wall clock, `e0c81e18` | The virtual machines' clocks were up to 55 ms apart, and the gateways' 25 ms. Half of the gain was lost. That showed in the stores' logs, as the difference between a line's time and its timestamp. |
| Ticks by the database's clock | Chosen. A gateway already knew that clock, from its fastest request to the oracle. |
| Four rounds of decisions a tick, and reports every 8 ms | No gain on virtual time. One run on 90 machines, also without pacing, had the same median. |

The first version chose the tick anew at each arrival. The members of an aligned batch finish together, so their count fell, the tick shrank, and a batch left early: `TestFleetWritesStayWithinTheirBounds` counted 1,240 packets a second at a store instead of 850. An aligned tick now runs to its end.

## Measurements

Commit p50; p99 in ms. On virtual time, with 24 machines, 5 gateways, 5,900 transfers/s and a tick of 60 ms: 109; 158 before and 58; 88 after, with 8% fewer packets at the stores and half the decisions.

On 90 machines at 25,000/s, with a tick of 42 ms unless stated. The rows of one series share a cluster and a build; the series differ in placement and more, so only their prewrites compare.

| | Series | Mean of prewrites; of a store's answer | Commit |
| --- | --- | --- | --- |
| Free ticks, one run, in which a triple saturated | 1 | 200; 31 | 183; 9,167 |
| Wall clock, four runs that did not saturate | 1 | 68 to 85; 16 to 20 | 109 to 139; 263 to 368 |
| Free ticks of 60 ms, one run | 1 | 131; 23 | 155; 1,460 |
| Wall clock and 60 ms, one run | 1 | 96; 21 | 148; 621 |
| Wall clock, two runs | 2 | 56 and 62; 14 and 15 | 100; 231 and 103; 364 |
| Database's clock, two runs of 100 s | 3 | 43 and 41; 14 | 87; 222 and 84; 200 |

All stores now get their requests at once. That did not show in their latency on 90 machines.

## What is left

Of 88 ms on average, 22 are the gateway's tick, 8 the owner's wait, 33 the slowest of a transfer's stores with its report, and 23 the decision, of which the timestamp and the entry take 10.

Faults were tried on virtual time only, in the cluster above. In the worst quarter of a second, the p99 was 145 ms after an owner was cut off, 647 after the meta leader was, and 654 after a storage machine. No transfer failed.
