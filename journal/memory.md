# One memory pool for each node, and finishing work in an overload

Figures are single runs on three cores of a machine with a load average of 40 to 107. Memory is a process's peak resident size.

## The problem

Only a query's operators had a limit. Batches were bounded by rows, so one wide value repeated 4,096 times took gigabytes. Parse trees,
cursors, unread results and uncommitted writes were not counted at all, and nothing bounded the sum over statements.

## The decision

Everything that grows with a client's input is charged to a `MemoryAccount` of the node's one `MemoryPool`. An account draws 16 KiB at a
time with one atomic operation, so a transfer takes no lock and rarely touches the pool. In a profile of 1,500 transfers and 67 queries a second,
accounting was 2.4% of the gateway's samples and below 0.1% of a store's. There was no comparison at a saturating rate.

Options not taken:

- *A limit for each kind* (cursors, statement size, connections). Their sum is either unsafe or wastes most of the memory.
- *Cancelling the largest statement when the resident size is high.* The signal comes after the allocation, and includes garbage.
- *Refusing at once when the pool is full.* Each of 300 statements takes a part, and all fail. Large work therefore waits for an
  admission before it holds anything: a store restarts the fragment, and a gateway drops a page and requests it again.

The parser is C code whose allocations cannot be intercepted, so a statement is charged an estimate first. Measured costs were 260 to 1,600 bytes
for each item of a list. Go's soft limit does not see that memory either, so a monitor lowers it by what C holds.

## Each case

The limits are 1,024 MiB on the gateway and 1,280 MiB on the stores. "Killed" means that the process was ended for exceeding its limit.

| Case | Before | After | What changed it |
| --- | --- | --- | --- |
| A join repeats a wide value | Stores killed at 2,569 MiB | First row in 0.2 s, 226 MiB | Batches bounded by bytes |
| Look-ups of wide rows | Gateway killed, stores 1,600 | A result; gateway 593, stores 1,345 | Reads in parts |
| Open cursors | Killed | 53200 at the 47th, 795 | Pages are charged |
| Clients that do not read | Killed at the 78th | 1,046 | The same |
| 100 sessions with large `INSERT`s | Killed | 300 succeed, 1,029 | Admission before parsing |
| 100 sessions with long `IN` lists | Killed | 300 succeed, 1,047 | The same |
| An `IN` of 100,000 expressions | Store killed | 53200, stores 215 | Evaluation in slices of rows, which is charged |
| A `CASE` of 100,000 arms | A result at 684 | 53200: a loss at this limit | The parser's estimate |
| Long function calls with a 2 s timeout | 3.8 to 30 s, or killed | At most 2.04 s | Calls report work and memory |
| The head of a queue after a million deletions | 194 ms | 6 ms | A short scan turns to the segment after 1,024 deletions |

Eighteen kinds of statement with a 2 s timeout all returned within 2.78 s, and the nodes were idle a second later. The exception was an array of
two million constants, whose parse kept a core busy for 3.5 s more.

## Overload

Statements completed each second by 3 and by 300 clients, in windows of 20 s, and the p99 of a concurrent look-up:

| Statement | Shortest job first | With turns for the oldest | Look-up p99 |
| --- | --- | --- | --- |
| Join | 9.4 to 1.3 (before any change) | 7.5 to 6.5 | 27 to 12 ms (before: 7 to 319) |
| Computation | 5.1 to 0 | 4.5 to 3.65 | 14 to 13 ms |
| Sort | 21.9 to 2.4, with 53200 | 23.9 to 17.9 | 27 to 31 ms |
| Scan | 9.8 to 0, with 58000 | 9.8 to 7.5 | 8 to 9 ms |
| Large write | Many 53200 | 9.0 to 7.2 | 20 to 121 ms |

Serving the job with the least CPU time first advances 300 equal statements evenly, so all reach their timeout together. The goal was 80% of the
throughput and three times the p99. Sorts and scans miss the first, and large writes the second. Commit p99 beside joins went from 43 to 26 ms
in this run, and from 17 to 73 ms in an earlier one. Beside the other statements it was not measured, because the disk was full.

## Failures on the way

- Slow clients first peaked at 1,661 MiB: a queue of chunks kept whole pages reachable after their charge had been returned.
- The large `INSERT`s were still killed at first: the published last statement of a session retained its parse tree.
- A `COPY` of 1.2 million rows into a table with two indexes reached 1,638 of 1,229 MiB when writes were charged 1.5 times their size. The
  B-tree and the list of mutations took 220 bytes for each entry. With that charge it fails with 53200 at row 818,231, and the gateway peaks at 692.
- The seeded generator (limit 512, bound 614 MiB) found stores at 692 and gateways at 635 to 848 MiB. The causes were uncharged responses and locked
  rows, decoding a whole response at once, and no room for the heap's growth.
- Later runs with commits of wide rows took a store to between 636 and 762 MiB in six of seven runs. More room for the heap, smaller apply batches and
  half the memory for locks did not help, and were dropped. The segment journal and stored overlays wrote each commit as one Pebble value, which flushes and compactions copied.
  With records of 256 KiB, four runs of five passed. The fifth had a store at 658 and the gateway at 622, so the bound does not always hold.
  Two earlier runs had the gateway at 616 and 619, for an unknown reason.
- With `GOMAXPROCS=32`, stores of 512 MiB reached 679 to 1,050 MiB, because each worker has buffers outside the pool. A store now takes one processor for
  each 160 MiB. The gateway reached 631 MiB in that run, and has no such bound.
- The generator also spilled 7 GiB within seconds, and once filled the disk beyond the point at which stores refuse writes. Temporary files now stop a
  quarter above that point, and the generator's statements repeat at most 1 GiB each.

## What exceeded the bound

These are peaks of the generator with seed 1, a limit of 512 MiB and a bound of 614. Up to seven runs shared 32 cores at a load average of 30 to 90.
Samples of the runtime's metrics, heap profiles and `smaps` gave the parts:

- On the gateway, each of up to 48 workers of a query kept a decoded batch: 163 MiB. Up to 78 malloc arenas held up to 117 MiB. The live heap
  passed the soft limit, and Go's limiter of collection time then let it grow.
- On a store, the live heap reached 505 MiB. Pebble batches of 32 MiB each came from applying, from the Raft journal and from segment checkpoints,
  and flushes copied the journal's large values.
- The executable takes 40 MiB. Thread stacks took at most 5 MiB.

| Change, added to those above it | Runs above the bound | Gateway | Stores |
| --- | --- | --- | --- |
| None | 4 of 5 | 686 | 764 |
| The gateway's processors follow its limit; fixed malloc thresholds and `malloc_trim`; a gateway pool of 50% | 1 of 3 | 549 | 639 |
| Shares exclude 160 MiB, and the pool is 60% again | 0 of 12 | 555 | 586 |
| An apply batch ends at 4 MiB | 0 of 4 | 553 | 583 |
| The heap's limit leaves 3/32 of the node's, not 2/32 | 1 of 19 | 563 | 619 |
| Raft journal records end at 256 KiB | 0 of 34 | 545 | 585 |

The high peaks are rare, so these counts do not establish the gain of each of the last three changes. The effect on speed was not measured.

## Work that follows a table, and slow clients

A sampler of the runtime's metrics, which saved a heap profile at each new peak of the live heap, showed what remained uncharged. The limit of the node named is 512 MiB unless stated.

| Case | Before | After | What changed it |
| --- | --- | --- | --- |
| The first scan of a table with 250 short columns | A store's live heap at 499 MiB, 308 of it one build | 161 | Segments have as many rows as 1/16 of the share can decode, and builds evict columns |
| 200 clients read `SELECT *` slowly | Gateway killed at 1,156 MiB | 442 | A page stays charged until its last chunk is read |
| 200 clients do not read a large `GROUP BY` | 589, with 232 MiB of fetched partitions | 397 | The admission precedes the fetch, and task results are charged |
| Counting `tessel.locks` | 2.4 GB for 4 million locks | 358 for 2.2 million row locks, on a gateway of 1,229 MiB, in 9 s | Stores list locks in pages of 4,096 |
| 300 square roots of constants with 130,000 digits, timeout 1.5 s | 21 s | 1.6 s | The planner leaves long numbers to the execution |

The second case was seen once, with starved clients; two repetitions with other pauses did not show it, and its cause was found by reading the code.
Index builds and `ANALYZE` now take a third of the pool at most, and a checkpoint of segments leaves large logs to a later one.

The generator's peak did not come from live data alone. The soft limit let garbage fill the node to its limit, and on busy cores one collection took 350 ms,
during which a store allocated 100 MiB. Each row below adds to those above it. The runs had `GOMAXPROCS=3` on two shared cores.

| Change | Highest store in each run | Gateway |
| --- | --- | --- |
| None | 560 | 524 |
| Segment builds are bounded and counted | 563 | 518 |
| The heap's limit leaves 112 MiB, not 48 | 503, 541 | 464 |
| And 80 MiB more while the live heap is below half of the rest | 473, 468, 461, 459, 556, 482, 469, 534, 493, 477 | 457 |

The run with 556 had the same cause: 115 MiB were allocated within 140 ms of one collection. Nothing slows a store's allocations in such a case.
The first four runs of the last row, with seeds 1 to 3 and two of them at once, had each node in a control group (version 1) of 614 MiB. A cluster started in an unlimited group below
one of 1,536 MiB derived its limits from that. In profiles of 2,000 transfers a second, the accounting and the heap's monitor were 1.0% of the gateway's samples and none of a store's.

The test of stages failed in about one run of thirty. An aggregate took a whole batch of new groups before it looked at its budget of 512 KiB, and a partial
aggregate grew until it was refused, so a join below it got nothing. With both bounded, 0 of 552 draws failed, against 5 of 573.

## Overload with timeouts

`BenchmarkOverload` ran on an otherwise idle 32-vCPU guest, three times for each version, alternately. Each cluster had three cores. Cells are the goodput
of 300 clients in percent of that of 3. The roofline is 100%: the cores are the limit in both cases.

| Statement | Before | After | Before, timeout 10 s | After |
| --- | --- | --- | --- | --- |
| Join | 97, 97, 83 | 97, 90, 84 | 27, 35, 21 | 69, 67, 67 |
| Scan | 84, 90, 88 | 91, 84, 92 | 63, 66, 62 | 87, 80, 86 |
| Sort | 96, 116, 90 | 91, 96, 96 | 68, 71, 52 | 94, 95, 94 |
| Computation | 89, 103, 87 | 104, 87, 93 | 43, 40, 41 | 93, 90, 87 |
| Large write | 76, 81, 79 | 105, 93, 81 | 47, 46, 48 | 62, 79, 66 |

So the earlier misses of scans and sorts do not show on quiet cores, with or without these changes. Beside large writes, the commit p99 fell from 569 to 805 ms
to 180 to 290, and the look-up p99 from 90 to 203 ms to 62 to 70. The attempts, measured on two busy cores:

1. **A large prewrite takes its slot before its check.** A store's profile had 24% in the leader's checks, which ran unbounded, and 32% in applying prewrites, which
   repeated the checks that had become outdated in the queue. Commit p99 went from 1.1 to 5.6 s in three runs to 0.52 and 0.60 s.
2. **Cohorts.** With the oldest first, each statement got its turn just before its timeout. Clients that start together hide that. With cohorts, stores that order
   by the statement's start, and no direct first step for a long scan, scans with a timeout of 5 s went from 9% to 107%. The three were not measured apart.
   A sliding cutoff would make each store favor another statement, and a random priority would starve statements in a mild overload; neither was built.
3. **A statement that was long last time parks at once.** Finding out again that each arrival is long had taken the gateway's core: from 29 and 39% to 83%.
4. **A late memory queue is served newest first** (`dfdbb19`, removed in the next commit). At 10 s, joins got 71% against 64% and writes 73% against 68%, which is
   within the noise. At 5 s, joins got 49% against 47 and 87%, and writes 22% against 57 and 65%.

With timeouts, joins and large writes still miss 80%. The likely cause is that 14 admitted statements share the cores and take 2 to 3 s each, so those admitted
in the last seconds of a period time out. Fewer admissions in an overload should help; that was not tried.

## Not covered

Raft entries, network frames and Pebble's large batches are bounded by their own limits, not by the pool. Parsing and planning cannot be interrupted.

## What the port of `4dbd9b3` did not take

The figures are of that commit. The releases 0.2.x had taken its pools, admission and cohorts already, and fixed their faults, so that code stayed.
Not taken: the seeded generator on real processes and `BenchmarkOverload`. The generator asserts peaks of resident memory that a busy machine exceeds by chance, as above; `internal/integration/memory` checks the same charges on virtual time.
