# The fixed costs of a write: threads, bytes and memory

## The problem

On 90 one-core machines, release 0.3.0 kept the median machine 52% busy at 12,000 transfers/s: 33% in the stores, and 19% in the kernel and the tunnel.
[The earlier work](store-cpu.md) had removed the large costs of a row. The stores' profile there was flat:

| Part | Share at 25,000/s |
| --- | --- |
| Applying entries: the memtable's skiplist 7%, the state machine 9%, the rest of a batch 6% | 22% |
| Raft's steps and `Ready` | 13% |
| System calls | 12% |
| Go's scheduler and its wake-ups, without the monitor thread | 10% |
| Allocation, which overlaps the other rows | 10% |
| Flushes and compactions | 5% |
| The leader's check | 4% |

## How it was measured

The development machine had a load average of 100 to 250. So two clusters ran at the same time on the same cores, and only the ratio within a pair counts.
Each had three one-core machines with three stores each, 480 regions, TLS, a tick forced to 25 ms, and 400 transfers/s for 10 to 12 s.

## What was tried

| Change | Stores' CPU for a transfer without; with, in µs | Thread switches for a transfer |
| --- | --- | --- |
| A lone sender writes its frame itself; socket calls keep their processor; deadlines change a timer only when they expire | 3,350; 3,104, then 3,305; 3,052 | 68; 61 |
| The goroutine that receives a Raft batch or a proposal steps its replicas, and only applying wakes a worker | 3,634; 3,632, then 2,974; 2,953 | 57; 48 |
| Profile-guided optimization, with profiles of the real machines. **Not kept**: it also took 12 minutes of CPU time to build. | 4,851; 5,112 just after a start, then 3,863; 3,821 | the same |

**Wrong guess: that thread switches are the cost.** `perf` showed 24% in `finish_task_switch`, and a third of the switches came from the worker's locked thread. Removing most of those gained 1%.
The timer's samples land where interrupts are enabled again, and the rest of the profile is cache misses: each step of a tick runs once, on cold code and data. That is also why the compiler gained nothing.
The inline steps stayed because an append and its acknowledgement no longer wait behind another region's apply on a thread of low priority. That gain was not measured.

These changes have no measurement of their own:

| Change | Evidence for it |
| --- | --- |
| A timer slack of 1 ms for the runtime's monitor thread, on machines with several cores too | `perf` showed 6% of a dense store in that thread, and 13% under payments. Go's profiler shows none of it. |
| Huge pages for memtables of 32 MiB or more, with a thread that takes their faults | About a tenth in [one earlier run](store-cpu.md#runs-of-entries-compactions-and-checks) |
| An open-addressed table for the key hashes of a hot region's locks | The map was 10% of `BenchmarkHotRegion` |
| A pooled buffer for the segments' journal; one copy fewer of a batch's mutations; no 4 KiB buffer for each statement of over 100 ms | 18% of a store's allocated bytes; 3% and 12% of a gateway's |

## Bytes are packets

With an MTU of 60,000, a machine still sent and received 2,200 TCP segments a second, three times what the protocol needs. `ss` showed why: the tunnel cuts its input into segments of about 1 KB.
A leader received 1.0 MB of requests in 12 s and sent 4.2 MB to each follower, which was 8,200 of the tunnel's 13,000 sent segments. Each region's command repeats its batch's timestamps and primary key, and each resolution its decisions.

| Compression of a Raft batch of 10,002 bytes on average, from one gateway | Bytes |
| --- | --- |
| **S2** | 4,166 |
| S2, better | 3,993 |
| Zstandard, fastest | 3,315 |

Zstandard has large tables, which would be cold at each use, so it was not taken. Its CPU time was not measured.

## On an idle machine

All changes together, with the rest of `e2f3c7be`, in three alternating runs of `dashboards@10000:10 25000:10` on 4 million transfers: 527, 492 and 520 µs for a transfer, against 619, 619 and 581 for `4dbd9b3`.
The host took much CPU time from the first pair. On 90 stores a transfer took 3.6 ms in three runs, against 4.5 ms for 0.3.0 in one earlier run.

**The order of the runs matters.** Without the dashboards first, an earlier commit with the first row of the table above took 679, 607 and 610 µs, against 565, 536 and 549 for `4dbd9b3`, and 0.3.0 took 684 and 589.
That window follows the load at once, and has the scans for the filters and the flushes of the growing memtables. It was not repeated at `e2f3c7be`. The shares below are from it.

## Roofline, and what is left

A transfer is 15 replica rows. In a hot region a row takes 7 µs, so the stores' floor with this engine is about 105 µs, and the gateway's three system calls and two wake-ups take about 70.
The rest pays for rows that are alone in their region's entry, and for the leader's reads:

| Part of a dense store at 25,000 transfers/s | µs for a transfer | What would remove it |
| --- | --- | --- |
| The leader's check | 76 | Two thirds end once each region has its filter of keys. The read of an incremented row stays. |
| Applying | 96 | Versions outside the skiplist; a segment journal that does not copy each row |
| Flushes, compactions and segments | 60 | The same |
| Raft, sockets, syncs and the scheduler | 125 | One log for all regions of a store, or a longer tick |

On 90 stores a transfer makes about four entries, and each store wakes 40 times a second for seven rows. Only fewer entries and ticks would halve that cost.
