# Keeping queries from delaying payments

## Problem

Go has no goroutine priorities. Scan workers held processors and cores for whole time slices, and a commit needs dozens of wake-ups in sequence.
The targets are a look-up p99 of 10 ms beside scans, and a commit p99 at most 10% above that without dashboards. Both are missed.

## What is in the product

Large fragments and exchange tasks run on dedicated threads with a lower kernel priority, shortest job first (`c23d1ac`). The figures of that change
were not recorded. The first version lowered the priority by 10. On a saturated core, such a thread kept a stop-the-world pause open for up to 2 s, and
its store was suspected, so it is now 3 (`dc9d8df`).

## Where the time goes

All figures below are from the dense profile on one 32-vCPU guest, with 20 to 30 million transfers. Other jobs used up to 4 cores, at the lowest priority.
These runs took 10 to 20 s each, one after another. Look-ups are a separate stream of 200 a second. Each cell is p50; p99 in ms.

| Load | Look-ups | Commits | Idle CPU |
| --- | --- | --- | --- |
| One client repeats a look-up; nothing else runs | 1.4 (mean) | | |
| The query mix, no transfers | 2.8; 7.8 | | 73% |
| 10,000 transfers/s and look-ups, no churn | 2.8; 9.6 | 13; 46 | 35% |
| With ranges and scans | 4.0; 13 | 20; 52 | 22% |
| With heavy queries too, two runs | 3.2; 33 and 3.7; 18 | 17; 117 and 18; 60 | 29%, 31% |

**The roofline of a look-up** is four round trips in sequence: client to gateway, oracle, store, and the store's read barrier. They take 1.4 ms on this
guest when its processors are awake, and 2.5 ms at 100 requests a second. The load generator's timer adds up to 1 ms. So transfers alone use up the target.

Half of the look-ups read a merchant's account or entries, and a busy merchant's are always locked. The outcome look-up adds two round trips, and its barrier
waits for any commit that is in flight in the primary's region. A Raft entry takes 3 ms at the median and 16 ms at the 99th percentile, which such a reader inherits.
In one run of 25 s under the whole mix, look-ups of the busiest account took 5.2 ms at the median and 30 ms at the 99th percentile, and those of a customer 2.7 and 13.

A store's profile, under the whole mix without churn:

| Part | Share of its 2.5 cores |
| --- | --- |
| Raft and applying | 26% |
| Pebble's compactions | 13% |
| Query threads | 12% |
| Checks of prewrites | 10% |
| Segments: rebuilding; logging versions; indexing overlays; checkpoints | 5.5%; 2.2%; 2%; 1.1% |
| Go's scheduler; its garbage collector | 5%; 1% |

Churn adds about 1.5 cores in all. Each forced move brings three or four more, which put the two sides of a merge on the same stores or restore the balance.

## Attempts

Separate runs differed by more than any change did. So one run of 200 s switched between the variants every 4 s, and the histograms of each variant's 9 to 12 windows were merged.
Each cell is p50; p99 in ms.

| Variant | Look-ups | Scans | Heavy | Commits |
| --- | --- | --- | --- | --- |
| First run: unchanged | 4.1; 20 | 20; 161 | 144; 453 | 21; 67 |
| A: jobs that have used 40 ms get only the machine's spare share of the threads, 2 of 6 | 3.9; 21 | 22; 98 | 200; 635 | 20; 73 |
| B: a kernel time slice of 0.3 ms for all other threads | 3.8; 16 | 18; 90 | 112; 545 | 19; 71 |
| A and B | 4.1; 28 | 20; 122 | 215; 1,294 | 20; 96 |
| Second run, with twice the heavy queries and in random order: unchanged | 6.0; 25 | 29; 192 | 225; 545 | 29; 79 |
| C: exchanges get 2 of 6 threads from their start, other jobs after 150 ms | 6.2; 26 | 34; 118 | 330; 1,581 | 34; 90 |
| C with 1 thread | 5.8; 27 | 30; 240 | 766; 4,129 | 29; 84 |
| B | 6.3; 25 | 34; 130 | 272; 696 | 34; 85 |
| B, and C with 1 thread | 5.5; 24 | 29; 90 | 424; 1,368 | 29; 88 |

A scan p99 rests on about 300 scans, so that column is noise. **No variant helps look-ups or commits**; B's gain in the first run did not repeat. C is commit `936520f`,
removed in the next. The guess had been that the bursts of heavy queries set the tail, because a log of slow requests showed them in most bad seconds. But with one thread a store
there is no burst, and the tail stays. The machine is 70 to 80% busy on average, mostly with transfers, and latency follows that total.

**D: `SCHED_IDLE` for the query threads**, in one window of 16 s, gave look-ups 4.0; 13 and commits 20; 46, with scans at 34; 146. In the next window, together with B,
scans reached 712 ms and commits 139 ms. Such a thread loses to every other process and then holds up Go's pauses, as at a priority of 10. It was not kept.

Two small changes were kept without a measured gain:

- **E: rebuild thresholds spread over ±25%.** With equal thresholds and uniform writes, the segments of a table come due within the same few seconds on all stores. This was reasoned, and not timed alone.
- **F: one worker of an exchange task per query thread**, 6 instead of up to 13, since growing their hash tables was a third of a task's profile. `card_velocity` on 8 million
  transfers took 852, 1,167 and 1,118 ms of CPU before, and 1,046, 1,067 and 891 after, alternately.

The log of slow requests showed three other sources of slow seconds:

- the first touch of memory while the heaps grow after a start, with up to 53% of all CPU time in the kernel;
- syncs of 25 to 40 ms on several stores at once, which share one virtual disk;
- Go's stop-the-world pauses, of up to 30 ms on a store, about every 10 s.

## What would help

Less CPU for transfers, or stores with machines of their own. For look-ups, the gateway could request the timestamp while the store passes its barrier,
but only with a different proof of freshness. Neither was built.
