# Scans during the partition of a zone

## Problem

On 102 stores in 3 zones, with 155,000 regions, 5,000 transfers/s and 400 forced changes a minute, one zone was partitioned
away for 12 s. Commits and look-ups resumed within 1.5 s. Scans of the transfers table took up to 13 s, and other scans
3 to 5 s. The target is 3 s.

## Wrong guesses

The suspects were all in the read path: retries that wait for one ping timeout after another, the recursive fan-out of
retries, outcome look-ups at unreachable stores, barrier timeouts, and followers without segments. None of them was changed.
Each costs about a second once, which does not explain a stall that ends exactly when the partition does, in one table only.
That pattern means that one region is unavailable: a scan needs all of its 60,000 regions, while a look-up almost never meets
that one. Meta's log had one such line, 10 s into the partition: "could not change region 25289: it has no reachable leader",
from a balancing move.

After the first fix, the remaining 5.2 s looked like `leaderSilenceTicks` (5 s). Logging the rejections showed frozen regions instead.

## Causes

1. **A move of several replicas ignored zones between its steps.** Balancing between copysets, scatter and the colocation for a
   merge replace up to three replicas, one at a time. The start and the end had one replica in each zone, but each step paired
   the removed and the added store by their list positions. A region could thus have two voters in one zone, and with moves always
   running, some region did. `Scheduler.SelectNextMove` now chooses the pair that leaves the fewest shared failure domains.
2. **Retries of a merge kept its right region frozen.** The left leader aborts a failed attempt on a tick at which no coordinator
   runs. Meta retried within milliseconds, and each retry waited 1 s for the lost node as the coordinator, so the abort waited until
   the backoff let a tick fall between two retries. `Host.Merge` now refuses at once while an attempt is pending.

## Measurements

`TestScansContinueWhenZoneIsPartitionedDuringMoves`: 9 stores, 60 regions, one writer, 30 concurrent merges, and a partition
once 10 replicas have moved. Times are virtual, so they show timeouts and no CPU cost.

| Version | Runs | Longest scan of a run |
| --- | --- | --- |
| Before | 4 | Fails in each, with SQLSTATE 58000 after the 15 s of retries |
| Pairs by zone | 10 | 3.9 to 5.3 s |
| Also refusing the merge retry | 30 | At most 2.0 s |

The second cause matches the 3 to 5 s of the other tables on the real cluster, but no log there confirms it. These numbers
do not include a repeat of the run on 102 stores.

## Not done

- A forced move leaves the zone if the region's copyset has no other live store in it. The repair check moves it back.
- Hedged fragments for a slow store came [later](fan-out.md#a-slow-store).
