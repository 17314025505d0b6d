# Two stalls of commits, and faults on the commit paths of large clusters

## A retry and the locks of its own failed attempt

A canceled prewrite can be applied after its rollback. Above 64 stores the retry [waited 1 s](lock-table.md) before it asked for that lock's outcome, so that not all stores would dial the primary's.
Now a prewrite names the `start_ts` of up to 8 failed attempts of its transaction, and a leader that finds their locks in its way proposes the rollback itself. The delay and its threshold are gone.

An attempt is named only if no commit was sent, or if the primary's region has answered that it is rolled back. Those are the two cases in which the gateway already sends the same resolution.
An unknown outcome ends the transaction without a retry, and no `start_ts` is used by a second attempt. The list is in the request, not in the log.

`TestRerunRemovesLateLockOfItsFailedAttemptWithoutLookUp` places such a lock and isolates two replicas of the primary's region. The rerun takes under 15 ms of virtual time, and 665 ms without the list.
The overload of 270 stores, for which the delay was added, was not repeated.

## Writers of a region without a leader

A review predicted that their groups could fill the request window and delay others by 2.5 s. It was worse. There were three causes: the window, the batch interval that grows with the running batches,
and shared groups, which wait 2 s before they split. A full window makes batches larger, so nearly all of them then hold a stalled writer.

`TestCommitsOnUnavailableRegionDoNotDelayOthers` has 6 stores, a window of 16 and a round trip of 0.4 ms, on virtual time. It inserts 100 rows a second into a region without a majority, and as many into another. Latency of the latter:

| Variant | Median | Maximum of those that start 2 s or more after the fault |
| --- | --- | --- |
| Neither change | 4.2 s | The timeout of 5 s |
| Only: a group leaves the window and its batch at its first failure | 2.4 ms | 2.0 s, for one of the three faults |
| Only: later writers of that region use a second queue and window | 63 ms, for two of the three faults | 623 ms |
| Both, 240 runs | 2.4 ms | 3.0 ms |

A region counts as stalled when a prewrite fails and brings no newer route. The mark is on the routing table's entry, so a new leader or epoch removes it, and an ordinary stale route never sets it.
Counting only unanswered requests in the window was not built: it would change the behavior in an overload, which could not be measured again, and leave the other two causes.

**What remains.** The first version of the test expected under 2 s for the commits of the first 2 s too. That holds after a crash (2.8 ms), but not when stores go silent. Groups that form before the gateway
notices still mix both kinds, and took up to 3.2 s: 2 s until the split, and 1 s for a rollback whose primary is in the lost region. The test bounds them by the sum of those timeouts, 4.5 s.
Splitting at the first failure would roll back most running groups in every ordinary failover. It was not tried.

**Cost.** Each group now has a goroutine of its own. The ledger ran at 4,000 transfers/s for 10 s on 6 stores, old and new alternately, at a load average above 100. No run had an error.

| | Before | After |
| --- | --- | --- |
| Gateway CPU per transfer, µs | 208; 231; 226 | 202; 218; 218 |
| p99, ms | 123; 58; 151 | 113; 669; 99 |
| Maximum when a store is killed, ms | 900; 709; 1,280 | 755; 1,012; 859 |

The latencies are too noisy to compare, and the 669 ms was not traced.

## Simulation

The thresholds are now `txn.GroupLimits`, and two thirds of the seeds lower them. 512 seeds from 200001 up passed, in 32 batches of 16.

| Path | Total | Least in a batch |
| --- | --- | --- |
| Wide batches | 17,722 | 55 |
| Partitioned batches | 316 | 2 |
| Waits for the window | 2,889 | 37 |
| Commits in the second queue | 3,932 | 47 |
| Failed attempts removed by their retry | 3,488 | 43 |

A run that misses one of them takes more seeds, up to 256, before it fails.

**`TestFailover` failed in 1 of 96 seeds.** In seed 467, a writer of a burst waited 1.73 s during `pause-store`, against a bound of 1.5 s. The cause was not found, so these changes are not ruled out.
That seed then passed 135 times on the new code (median wait 0.91 s, maximum 1.33 s) and 138 times on the old (0.88 s and 1.40 s). With only that fault, 497 pauses on the new code and 500 on the old stayed within the bound.

## Chaos

```sh
tessel workload chaos --stores 70 --seed 4 --duration 4m --region-size 16KiB \
  --burst-size 150 --burst-rows 60 --readers 2 --writers 4 --think-time 200ms
```

A writer of a burst wrote two or three rows, one of them in four shared regions, so its group could hardly reach 17 stores. `--burst-rows` adds wide writers. With the default readers and think time, 70 stores took 15 cores.

That command ran with seeds 4, 6 and 8, and on 24 stores with seeds 5 and 7. Three earlier runs had bursts of 60 or 100. Together: 361 faults, 143,887 commits, 32,631 results checked, no violation.
In seven of them the first gateway's metrics were sampled: 1,683 wide batches, 353 partitioned ones, 1,388 commits in the second queue, and only 23 waits for the window.
The longest commit during 29 kills, pauses and isolations of a store took 1.01 s.

Three long waits were not explained; the machine was overloaded by other jobs throughout. Commits waited 3.2 s after `stall-disk-meta-leader`, the slowest being overflows of the quota row, which commit one after another,
and 3.3 s in `one-way-meta-leader`. In a run on 20 stores before the second fix, one waited 6.5 s after two losses of the meta leader in a row.
