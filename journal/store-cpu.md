# A store's CPU time for a write

## The problem

With batches and ticked links, CPU on the one-core machines limited the fleet: 1.6 ms of store CPU for a transfer on 90 machines at 23,000 transfers/s.
Two cases matter. In *cold* regions a Raft entry has one or two rows. The *hottest* region takes 20,000 rows/s from about 20 gateways.

## How it was measured

The machine was shared, and the same binary took 1.9 to 2.3 ms for a transfer in different minutes. So two clusters ran **at the same time**, with their six stores on one core,
and only the ratio within such a pair counts. Each had 300 regions, TLS, 120 transfers/s, a tick forced to 40 ms, and one store that led all regions. That makes 6.2 entries for a transfer,
against 1.7 on the fleet, so the absolute figures are not the fleet's. CPU time is the sum of the threads' `schedstat`.

`go test ./internal/store -run '^$' -bench . -benchtime 200x` has both cases without SQL, TLS and segments.

## Cold regions

The goal was half the cost. It fell by a quarter.

| Change | CPU for a transfer without; with, in ms | Gain |
| --- | --- | --- |
| All | 2.75; 2.14, then 2.87; 2.16, then 2.84; 2.18 | 22 to 25% |
| A timer slack of 1 ms on one core | 2.48; 2.17 | 12% |
| A log that is extended with zeros | 2.12; 2.08 | 2% |
| A ballast of 16 MiB for each core, so that the heap reuses its pages sooner | 2.17; 2.06 over 60 s, and 1.93; 1.94 over the first 12 s | 5%; none |
| The sync starts at the end of a worker's round, and on one core a round takes all queued replicas. The pair includes the ballast. | 2.35; 2.25, with 1.44; 1.31 syncs | 4% |

Background resolutions no longer wait 20 to 40 ms in the host, after their wait in the store's resolver. That was not measured; it removes a delay and a goroutine.

**The largest cost was invisible to Go's profiler.** The stores' profiles summed to 95 ms a second, and their processes used 136. `perf` showed 13% in the runtime's monitor thread,
which sleeps 20 µs at a time, plus the kernel's 50 µs of timer slack, whenever any goroutine runs. On one core each of its wake-ups preempts the store. Changed in turn on one running cluster in which all three stores led, three times for 4 s each:

| Variant | CPU for a transfer, ms | Thread switches |
| --- | --- | --- |
| Default | 4.7, 4.1, 4.8 | 71 to 75 |
| `SCHED_BATCH` for the monitor thread | 4.2, 4.3, 4.0 | 58 to 61 |
| `SCHED_BATCH` for all threads | 4.1, 4.1, 3.4 | 51 to 52 |
| A slack of 2 ms for the monitor thread | 4.0, 3.5, 3.3 | 41 to 43 |

Setting another thread's slack needs a privilege, but a new program inherits it. So a one-core node sets 1 ms and executes itself again.

**The log's sync.** Pebble reuses a log file only after several memtables, which a cold store needs minutes to fill. Until then each sync also wrote the file's size. On ext4 without a journal, 400 syncs of 3 KB took
123 and 106 µs of CPU time each as appends, and 96 and 64 µs in a file with 256 KiB of zeros ahead. A file system with a journal should gain more; that was not measured.

Tried in one pair each, and not kept:

| Attempt | CPU | Why not |
| --- | --- | --- |
| One Go processor instead of two | -5% | A scan would hold the only one. Commit p99 doubled in that pair. |
| The heartbeat with the commit index after 400 ms instead of 100 | -4%; 29 messages for a transfer instead of 39 | More of the followers' applying would move into the barrier of a scan |
| No applied-state record for an entry that only places inline locks | -3% | It needs a second applied index that bounds truncation, and the rows saved from a diverged replica would lack its last locks |
| Huge pages for Pebble's memory, through `GLIBC_TUNABLES` | -3%; none in the hot region | It depends on the C library |
| A slack of 4 ms | -1% | |
| A memtable of 2 MiB instead of 34 | +9% | Flushes, and checks that read files |

**Pausing flushes and compactions** was not kept either. On the fleet they take 10% of a store's time, in bursts that halve the speed of its requests. A variant slept 3 ms after each millisecond of a table's output, unless the engine was behind.
On one core, with a synced batch of 2,000 rows and some computation every 40 ms, the p90 of that work in ms was, without and with pauses: 31; 38, 35; 101 and 42; 32 beside a compilation, and then 32; 28, 33; 29 and 40; 37.
That decides nothing, and it lets level 0 of a hot store grow. A lower thread priority was not tried: such a thread keeps one of the two Go processors, and Pebble passes each block to a second goroutine.

One Pebble batch for all replicas of a round was not built. The batch and its commit are 1% of the profile; the other 11.6% of committing are cache misses in the skiplist, about 8 µs for each key, which one batch would not save.

## The hottest region

`BenchmarkHotRegion` took 10.8, 9.9 and 10.7 µs for a row on one replica before, and alternately **7.5, 7.1 and 7.0 µs** after, with the client's share. The goal was 10.
The estimate of 45 µs predates batches.

The changes were measured together. Their shares of the profile before and after:

| Change | Before | After |
| --- | --- | --- |
| Groups of 9 to 256 locks are searched in place, behind a count of their keys' hashes, instead of entering the B-tree. A table's first four groups have no index. | 19% | 7 to 10% |
| An entry's prewrites share one Bloom filter of the recent writes. Each had sorted all of their hashes. | 5% | under 1% |
| An entry's resolved versions are written in key order, and the check rules out appended keys with one range seek | not separable | |

What remains is copying: a row passes through the Raft journal, its lock record and its version, each in the log and the memtable, and then through a flush and compactions.
With SQL, TLS, segments and two merchants at 4,000 transfers/s, a transfer took 213 µs on a saturated core, which is 14 µs for each of its 15 replica rows.
A hot account row costs about 23 µs in the state machine for each batch's combined lock, or 1% of a core at 500 batches a second.

## Runs of entries, compactions and checks

The goal was half of a store's CPU time for a row. Profiles of the dense ledger showed three costs that the work above had not touched: flushes and compactions (22 to 36%),
the leader's check (11 to 16%, or 15 µs for each row), and the memtable (6 to 11%).

The figures in µs are the stores' CPU time for a transfer at 25,000/s, on six stores of an idle 32-core machine, in **one run of 20 s each**. Identical settings differed by up to a tenth.
Shares are from profiles of all stores.

| Change | Evidence | Its gain |
| --- | --- | --- |
| A run of entries is one batch: sorted versions, one record of the segments' journal, and no lock that the run also resolves | Not measured alone. It pays when followers apply late. | |
| Level 0 is compacted at 4 sublevels instead of 2, with memtables of 256 instead of 64 MiB and one index block a file | 6 million transfers: 588 to 502 µs, and 23,400 to 25,000 committed/s. The first run was on a busy host. | Flushes and compactions from 36% to 5% in that window, which held no large compaction; 15 to 19% in later runs |
| 8 sublevels with memtables of 64 MiB instead | 552 µs | Less, because Pebble then compacts within level 0. Kept: 6 sublevels. |
| Memtables of 256 instead of 128 MiB | 20 million transfers: 554 to 519 µs | Compactions wrote 1.5 instead of 3.2 GB on one store, the load included |
| Huge pages for Pebble's memory | 502 to 452 µs through `GLIBC_TUNABLES`. The kept form covers only the memtables. | About a tenth |
| Filters of keys, and a cache of incremented rows | 500,000 transfers on 3 busy cores | The check from 16% to 7% |
| A sorted slice for a region's lock groups, a word of key hashes, pooled buffers, fewer samples of the backlog, a shorter key comparison, no repeated search for a dictionary, a backoff of range seeks | The first four together, in one run each: `BenchmarkColdRegions` 275 to 245 µs and 171 to 162 allocations a row; `BenchmarkHotRow` 100 to 92 µs and 34 to 28. The others were not measured. | |

**The result misses the goal.** With all changes, late applying on followers included, a transfer on 20 million took 0.66 to 0.74 ms of all nodes' CPU time in three runs, against 0.89 to 0.91 before.
The gateway has about 0.2 ms of that. In the last profile the stores' largest parts were the check with its scans for filters (22%), compactions (19%), applying (15%) and system calls (12%); the scans start later since then.

**Why level 0.** Pebble's `L0CompactionThreshold` of 4 means two sublevels. Two flushes of 18 MB were merged into a level of 230 MB, so that level alone wrote six times its input.

**The filter is an investment.** A scan takes 0.3 to 0.5 µs a key, and a region starts one when its fruitless seeks have cost as much. The first constants assumed 0.15 µs. On 20 million transfers,
scans then took 10% of the stores' time in the first minute, more than they saved in it. A split or a new leader starts again. One filter for the whole store would survive both, but its first touch is a fixed cost that a store with little memory does not recover for minutes.

**Huge pages have a price** on these virtual machines: their first touch was 29% of the stores' time while a new cluster loaded 4.7 million rows, inside Pebble's commit. A thread now takes those faults. That removed them from the profile of the commits; its effect on latency was not measured.

Tried and not kept:

| Attempt | Result |
| --- | --- |
| Blocks of rows instead of columnar blocks | 470 against 425 µs. Their writer also pools channels, which broke the tests on virtual time for about nine minutes. |
| Blocks of 8 KiB, MinLZ, and no compactions for reads or tombstones | 449 against 425 to 470 µs. Those compactions were under a tenth of all. |
| 10 sublevels | 528 against 554 µs, for more seeks in each range read |
| `GOGC=100` instead of 300 | 400 against 425 to 470 µs. It saves first touches of the heap, which end after some minutes, and collects three times as often. |

Reasoned, and not built:

- **Versions staged outside the memtable.** It would save most of the skiplist's 6 to 8%, but every reader of Pebble would need a merge: views, snapshots, checksums, collection and salvage.
- **Locks that only the Raft log holds.** After late applying, only leaders write them, and small ones share the applied state's record.
- **Rebuilding segments less often.** That is 12% of a dense store, but a longer overlay slows each scan, and a follower's must be indexed after a failover.

### A bug that lost increments

Deferring the writes of a batch was on the main branch for twelve minutes with a bug. A prewrite took its hot rows' cached versions, then wrote the deferred increments because another of its keys needed a read,
and then stored the older versions again. The random histories had passed 1,000 cases with a lazy replica, and the simulation 8 seeds; the ledger's own check found it in the first benchmark.
`TestLongBatchesOfHotRowsMatchSingleEntries` finds it within three cases. It also found that the start timestamps in a version depended on the batching, so that replicas' checksums could have differed.

## What shared logs would still gain

A profile of the cold cluster at 200 transfers/s, after these changes:

| Part | Share | With one entry a tick for all regions of a store |
| --- | --- | --- |
| Raft's steps, `Ready`, proposals and the rest of the workers' loop | 16% | nearly all gone |
| Decoding Raft messages, the log writer's completions, ticks of replicas | 7% | nearly all gone |
| Committing apply batches; 55% of their keys are applied states | 14% | about half gone |
| Page faults and collection of the heap; Raft makes about half of the allocations | 5% | about half gone |
| The state machine and the leader's check | 13% | stays |
| Syncs, sockets, Go's scheduler and monitor thread | 38% | stays |

So they would save about **a third** of a cold store's CPU time (an estimate from these shares), and nothing in a hot region. That is above the quarter at which the design calls for them.

## A mistake

Starting the sync at the end of a round changed the timing of two tests, and landed because their failure counts before and after the change were read the wrong way round.
Both failures were faults of the product. An election got four times a slow sync *rounded down* to ticks, and calls that had failed at a start delayed a barrier's backup probes by 125 ms long afterwards.

## What 0.3.0 has of this

The figures above are those of commit `4dbd9b3`. The changes were then carried over to the code of 0.2.2, except these:

| Change | Why not |
| --- | --- |
| Huge pages for the memtables, and the thread that touches them | About a tenth in one run, for code that depends on the C library's allocator. [0.4.0 has them](write-cpu.md). |
| A batch's check on several goroutines | Its gain was within the noise |
| 6 sublevels on every store | Each sublevel adds a block, which can be a row of 8 MB, to each iterator ([K283](bugs/K283.md)). A store compacts at one sublevel for each 64 MiB of its block cache, from 2 to 6. |

The zeros of a log lie below the layer that records its synced length and checksum ([K43](bugs/K43.md)), so that covers only Pebble's own bytes.
