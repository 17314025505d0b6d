# Increments are stored as complete rows

## The problem

An exclusive lock allows one commit per commit latency on a row: 41 to 46 a second on a busy development machine, with 1 or with 64
clients. The busiest merchant needs thousands. Increments commute, so their locks can be shared, but they are resolved in another
order than they commit: secondaries are resolved in the background, and those of a crashed gateway seconds late.

## Options

| Option | A read at T | A late increment | Others affected |
| --- | --- | --- | --- |
| Delta versions with checkpoints (the starting design) | The checkpoint, plus all deltas after it | One write, but it may invalidate a checkpoint | Iterators, segments, overlays and GC must all fold deltas |
| Keep committed increments in the lock table until no earlier one can arrive | Sums all that one slow transaction holds back | Free | Memory grows by rate times the slowest lock |
| Running totals in apply order, with undo information | Must search newer versions for late arrivals | One write | Reads in the past |
| **A complete row in each version** | One seek, as for any row | Rewrites each newer version of the row | None |

The first three were reasoned through and not built. The last moves all cost to the rare case, and nothing above `mvcc` knows
that increments exist: patches and observed versions are whole rows, and the observer's only concession is that a version may be reported twice.

The cost of a late increment is the number of versions since its commit. With group commit a hot row gets about 200 versions a
second and gateway, so a lock that the sweeper resolves after 3 s rewrites about 600, and all late increments of one command share one pass.
The weak spot is a primary's region that is unavailable for minutes: one apply batch then rewrites tens of thousands of versions.

Two increments may share a `commit_ts`. They become one version, which lists their start timestamps, so that a duplicate prewrite
can be recognized and refused.

Measured: after 40,000 increments, a get of the row took 0.9 and 1.9 ms at the median, and one of an untouched row 1.4 and 1.5 ms
(two rounds, on a machine with a load average above 100). With 1,000 undecided increment locks on the row it took 7.5 ms, spent on their outcomes.

## Overflow

A prewrite is refused if the row could overflow with *any subset* of the pending increments, so positive and negative amounts are
summed separately. The refusal can be a false alarm. The gateway then reads the row and commits a put, which gives the exact answer.

## What the first version got wrong

Each prewrite walked and decoded all pending increments of its row, and each resolution read the row from Pebble on all three replicas.
The first made the cost quadratic in the number of concurrent commits, and was half of the collapse described in
[group-commit.md](group-commit.md). Now a row with increment locks has an in-memory entry with an upper bound of the pending sum and its newest
version, which the leader copies into the prewrite. Only if the bound fails is the exact sum computed.

Turning the cached version off, at saturation, raised the stores' CPU per transfer from 623, 659 and 841 µs to 903, 795 and 1,044 µs
(three rounds; the set-up and its bias are in group-commit.md).

## Garbage collection made the hot row slow again

After 2 million increments, gets and scans of the hot row cost the same as those of a cold one. Once GC had deleted its versions, a scan
of the row store across it took 6.9 ms against 0.7. The iterator seeks after 8 versions of a key, but it saw none: Pebble's `Next` steps
over point tombstones by itself. `NextPrefix` skips them with one seek, and also replaced the step counting for shadowed versions.

A *reverse* scan of the row store still steps over them (5 to 7 ms against 0.8) until a compaction drops them, because it reaches the oldest
version first and cannot know the key. A range deletion for each hot row would help only across levels of the tree, and was not built.
Scans that use segments never meet the tombstones.
