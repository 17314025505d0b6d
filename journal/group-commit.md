# Group commit, and what a transfer costs

[Batches](batches.md) have replaced the groups described here.

## The problem

A transfer writes five rows in about five regions: ten log entries on three replicas, and about ten calls. Without batching it cost
2.9 ms of CPU and the cluster stopped at about 7,500 a second. Profiles showed that little of this was the rows. It was
what each log entry brings: messages, system calls, thread wake-ups, a share of an fsync, and bookkeeping keys in the memtable.

## Set-up

32 vCPUs of an AMD EPYC guest that ran nothing else; 6 stores, 3 meta nodes, 1 gateway; three replicas, fsync on; 2 million accounts and 4 million
transfers in regions of 24 or 32 MiB; `pgbench -M prepared -j 4` with the transfer as one pipeline and Zipf 1.001 merchants; runs of 4 to 8 s,
so without steady-state compaction or GC. Three rounds each, all given. CPU is in µs per transfer.

## Each change by itself

800 connections, closed loop:

| Variant | Transfers/s | Store CPU | Gateway CPU |
| --- | --- | --- | --- |
| All changes up to then | 17,435; 19,371; 15,313 | 623; 659; 841 | 163; 147; 169 |
| No group commit | 7,654; 8,627; 7,072 | 2,430; 2,153; 2,689 | 400; 394; 431 |
| Conflict check on every replica instead of the leader | 15,926; 18,288; 13,713 | 831; 851; 1,062 | 161; 143; 180 |
| No cached version of incremented rows | 14,922; 17,864; 14,336 | 903; 795; 1,044 | 170; 148; 179 |
| One running group instead of two | 17,453; 16,745; 15,640 | 743; 845; 817 | 154; 148; 169 |
| Four running groups | 18,781; 18,955; 15,478 | 747; 766; 1,003 | 149; 151; 175 |
| All changes, every transfer into one account | 21,980; 20,687; 16,652 | 538; 639; 833 | 136; 137; 162 |

These variants ran in a fixed order on one running cluster, and the first ran on nearly empty memtables. The rows for one and four groups suggest that
this alone is worth about 15%, so only part of the two middle rows' loss is real. The later comparison restarted the cluster for each variant:

| Variant | Store CPU at 10,000/s | p50 / p99, ms | Store CPU, 1,000 connections | Transfers/s |
| --- | --- | --- | --- | --- |
| Prewrites carry earlier resolutions | 1,054; 1,037; 1,069 | 15/27; 18/32; 14/23 | 402; 462; 406 | 20,671; 18,692; 20,934 |
| Resolutions in their own entries | 1,295; 1,231; 1,315 | 17/29; 20/32; 16/26 | 468; 535; 490 | 21,513; 19,661; 24,203 |
| Carried, with 16 MiB memtables instead of 64 | 1,265; 1,340; 1,342 | 14/25; 17/30; 17/53 | 571; 601; 607 | 19,225; 21,189; 22,794 |

Carrying saves 18% of the stores' CPU. It did not raise the closed-loop rate, which was lower in all three rounds; that rate used under half of the machine, and
the gateway saw commits take about 10 ms while pgbench saw 40, so the client was probably the limit. At 10,000/s a group has about 50 members, and
spends 6 to 7 ms on its prewrite (1 ms of it the leaders' checks), 0.8 ms on the oracle and 2 ms on the primary.

Bulk load in the same set-up: 14 million rows at 1.02 and 1.08 million rows/s, with 12 to 13 µs of store CPU a row over three replicas.

## Wrong guesses

- **Smaller memtables.** A quarter of the stores' CPU is cache misses in the memtable's skip list, and in isolation an insertion took 1.7 to 2.6 µs
  at 16 MiB against 3.6 to 4.3 µs at 64 MiB. In the cluster the extra flushes and compactions cost more than that saved.
- **Huge pages for the memtables** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`): 3.5 to 4.1 µs an insertion, no gain.
- **Batching resolutions for longer** (0, 2 or 10 ms): no difference outside the noise. A group's resolution is already one entry per region.
- **Scans crowd out commits.** Six stores with 24 scan workers each on 32 cores looked like the cause of slow commits under the dashboard load.
  With 16 million transfers, 10,000 a second and the look-up, range and scan classes, commit p50 / p99 in ms was 19/67, 26/211 and 26/216 as it is; 19/84,
  117/333 and 19/126 with four workers a store; 18/60, 42/177 and 20/103 with workers at nice 10; and 20/115, 38/196 and 17/99 with long time slices. Nothing
  stood out from the noise (the host stole CPU in the last two rounds), and lower priority slowed scans by half, so none was kept. The heavy class was not in the mix.
- **CPU per transfer is not a constant.** Groups grow with latency, so a busier machine shows a *lower* cost. On a shared machine, the faster of
  two builds looked more expensive. Only equal rates on a quiet machine compare.

## The collapse

In the first version a group that failed for any reason, including a 2 s timeout, told its members to commit one by one. When the
machine was overloaded, groups timed out, the load grew by the group size, hot rows had thousands of pending increments, and each prewrite
visited all of them. Offered 10,000 transfers/s for 10 s, it needed about a minute, and 7,849 failed.

Now a group never dissolves. It splits off the members that write the failed key or the unavailable region and retries the rest
together; it gives up on a region only if that *rejects* it, never because it is slow; and the interval between groups grows with the
number that are running.

## Transfers sent statement by statement

Without a pipeline, each statement must report its row count or a duplicate key at once. That cost four reads a transfer, two of them behind read barriers:
2.9 to 3.3 ms of CPU, and at most 7,550 transfers/s. The commit verifies the expected answer anyway, so these checks are now probes of the leader's newest
state, without a barrier, batched across transactions. Only an unexpected answer is confirmed on the snapshot. That gave 12,500 to 12,700 transfers/s at 1.6 to 1.7 ms, on another day and build.
The gateway then spends 29% of its CPU in system calls, for six round trips with the client.

## The p99 at 10,000 transfers a second

The target is 25 ms. The floor is two replicated entries and one timestamp, about 3 ms with syncs of 0.8 ms. A group spent on average 4.3 ms in the queue (its oldest member),
6.9 ms on the prewrite, which waits for the slowest of its regions, 0.7 ms on the oracle and 2.6 ms on the primary. Most single seconds have a p99 of 16 to 22 ms.
A few stalls decide the p99 of a run. A log of every slow step over 50 s showed:

| Stall | Count | Duration |
| --- | --- | --- |
| The syncs of all six stores at once, on their shared virtual disk | 6 | 14 to 35 ms |
| A garbage collection of the gateway | 6 | 10 to 32 ms |
| The conflict checks of one store; cause not found | 2 | 32 and 93 ms |

Rotating the write-ahead log, the first suspect, delayed nothing. Attempts, on 20 million transfers; the first two ran in three alternating rounds:

| Change | Result |
| --- | --- |
| Groups 3, 5 or 8 ms apart | p50 10.4, 11.6 and 13.5 ms in the quietest round, at 1,805, 1,730 and 1,674 µs of CPU. The p99 followed the stalls: 17, 74, 32; 43, 30, 51; 53, 28, 33 ms. 5 ms stays. |
| No spacing of the writes to a slow store, at 25,000/s | p99 43, 76, 90 ms, against 92, 55, 87 with it. It stays, for large clusters. |
| A minimum heap of 4 GiB on the gateway | Kept for [the storm](lock-table.md#the-storm-misses-its-latency-targets). With it the p99 was 29, 26 and 28 ms in runs of 25 s, which did not alternate with the old build. |

The pacer of packets was suspected too, since it counts the kernel time of all processes. It needs under 10% of idle time and 35% in the kernel.
Sampled each second, it stayed off from 10,000 to 50,000 offered transfers a second and in the storm, and reached 2 ms only in a bulk load beside other jobs.

## Trading compaction for reads

At 25,000 transfers/s compactions take a third of the stores' CPU. Three pairs of stores ran with different options in one cluster. CPU seconds in one minute:

| Options | Compaction | Conflict checks | Memtable insertion | Sum |
| --- | --- | --- | --- | --- |
| As they are | 45; 44 | 19; 17 | 16; 14 | 155 |
| Compact level 0 at 6 sublevels instead of 2 | 39; 23 | 41; 18 | 15; 14 | 150 |
| 192 MiB memtables, 3 sublevels, a base level three times as large | 35; 34 | 18; 20 | 20; 25 | 152 |

The stores did not lead equal shares, so this is coarse. What compaction saved, seeks and insertions seem to have spent. Nothing was changed.

## Bulk load at full size

62 million rows loaded at 1.11, 0.95, 1.00 and 0.96 million a second, just under the target in three runs. The time includes about 10 s in which the client generates the ledger and sends
nothing, and other jobs shared the machine. In one such load `transfers` ran at about 1 million rows/s and `entries` at 1.7 to 2 million. No profile was taken and nothing was tried at this size.

## Not done

- Groups hold only write-only transactions. Others could join if each mutation carried its own snapshot timestamp.
- One-phase commit for a transaction within one region.
- Bulk loads write each row three times (log, lock record, version) and go through the memtable. Ingesting files would avoid two of those.
