# Simulating the whole cluster

## Problem

Real processes reach a few hundred faults an hour per machine, and `kill -9` never loses an unsynced write. Rare interleavings of
a failure with a move or a merge need far more attempts.

## Options

- **A single-threaded simulator** with every node as an explicit state machine replays exactly, but Pebble, the SQL layer and pgx would
  have to be left out or rewritten. Not built.
- **`testing/synctest` around the production processes.** Chosen. It needs only an injected network and file system, and one rule: no
  mutex is held during a wait. A seed costs about 2.2 CPU seconds for some 20 virtual seconds. The price is that Go's scheduler is not seeded: the
  worst failure below recurred in 1 of 900 runs of its own seed.
- **Duplicating every frame** was rejected. A call that runs twice but answers once cannot happen over TCP, so it would raise
  false alarms about "rejected means not applied". Writes and barrier probes, which senders repeat anyway, are duplicated up to 5 s later.
  One-way messages are also reordered and dropped.
- **Blocking file system calls** to stall a disk stops virtual time, because Pebble holds mutexes during them. Two hooks above Pebble block
  syncs and ticks instead. A pause is both, with the node's messages held back; its other timers keep running.

## What it found

| Rate | Symptom | Cause |
| --- | --- | --- |
| 6 in 12,000 seeds | A region never elected a leader again after a store vanished | Only a demoted replica knew that the end of a move had committed |
| 1 in 8,000 | The same, for an idle region | A delayed heartbeat put followers to sleep after they had suspected the leader |
| 1 in 3,000; then 1 in 900 runs of that seed | **An acknowledged write was lost** | A disk that was rolled back by less than one heartbeat, across a move, asked only its old peers for their logs |
| 1 in 150, after the fix for that | Regions stayed in recovery after a power loss | The fix waited for a report that could not come |

[multi-raft.md](multi-raft.md) has the fixes. Chaos runs on real processes found none of these four.

## What helped, and wrong guesses

- The lost write first showed as one row missing from a `count(*)`. Segments and prefetched start timestamps were suspected and read through, in vain.
  Comparing leaders and followers, segments and rows, at the end of each seed settled it: all copies agreed, so the log itself had lost an entry.
- Repeating the one failing seed on 80 cores gave five more samples in two minutes. Running only disk faults gave none in about 1,000 seeds.
- After the fix, 7,280 runs of that seed had no wrong result, where 8 were expected. Several runs that ended with an unavailable region were
  never explained one by one; they stopped with the later fixes.
- A fix for a rare bug made a frequent one. Run thousands of seeds after every change to recovery, not sixteen.
- 1,200 more runs of that seed, on the code of those later fixes, all passed. The stuck samples cannot be reproduced, so they stay unexplained.
- With four writers, a gateway never formed a commit group: that takes 16 transactions in flight. The workload now adds bursts of 28, and a run
  must show split groups, overflows, duplicate prewrites, late increments and equal commit times. 24 seeds had 372, 159, 83, 425 and 120.
- pgx's `CopyFrom` waits on a mutex during a network read, which stops virtual time, and pgx drains a failed connection for 15 s after the test ends.

## A brief rollback of a disk

The fault `disk` rarely made a short rollback matter. `rollback` aims at it: one node misses 300 ms of writes, a second loses them, and the third is
isolated when the second restarts. A few percent of its seeds **lost an acknowledged write**. A restarted replica did not wait for a voter that its disk
listed as down, and the lost writes had included that voter's return. A deterministic test confirms that cause. The list is gone, and 400 seeds with 2,400 such faults then lost nothing.
The price: if one replica is down and a second restarts, the region, which had no majority meanwhile, waits up to 10 s longer.

The same runs left some regions without a leader for good. There the test had rolled back a second disk before the first had caught up, so committed
entries were gone from two of three replicas, and refusing to elect was right. The fault now waits for the repair.

**Sequence numbers were considered again, and not built.** If peers remembered each node's durable position, any peer could expose a rollback. But the
peer that knows may be the unreachable one, so the 10 s wait stays; it may have restarted, so its memory must be durable; and it may be a member that the
lost writes had added, so the search for the newest descriptor stays too. They would not have caught the bug above, and would replace no code.

## Exact replay

A digest of the time and size of every write between nodes tells whether two runs took the same course. Under `go test`, 16 runs of 4 seeds gave 16 digests.
Seeding the product's own random numbers could not fix that: the order of `select` cases, of map iteration, of timers with equal deadlines and of runnable goroutines all come from the runtime.
So `scripts/simulate` patches a few lines of the runtime through `-overlay`, as the mutations do with the product. No product code changed.

| Sources removed, cumulatively | Runs of one seed |
| --- | --- |
| Threads (`GOMAXPROCS=1`), preemption, garbage collection, starvation mode, and the runtime's random numbers | Two different digests in 11 runs |
| `crypto/rand`, and the resident memory in heartbeats | A seed with backups, which had differed in each of 4 runs, agreed in 4 |
| The main goroutine's thread lock | 20 runs of 4 seeds agreed |

The last was found by printing an address at the start: a race created one thread more or less, whose stack shifted the heap, and with it the order of maps with pointer keys.
Then 23 of 24 seeds, and 2 of 2 seeds of `TestFailover`, gave the same digest twice. The cause of the one miss is unknown.

The price was fewer schedules. A lost update that `go test` showed twice in about 50 runs of one seed did not occur in 60 fixed schedules of it, so `go test` stayed the default.

### Replay as the default

CI then refused three releases, each for a rare failure. Each run drew about 400 new schedules, so a bug with a rate of 1 in 2,000 failed one run in five, also after the same commit had passed several times.
Now the default run replays, and only runs with `-seeds` or `-first-seed` draw schedules. The script became `internal/simulation/replay`, with these changes:

| Problem | Change |
| --- | --- |
| Without a collector, a seed took up to 3 GiB | With `gcstoptheworld=2`, only the pacer's trigger and the scavenger read the clock. Both are patched out, and the largest process took under 1 GiB. At most 16 run at once. |
| Without the system monitor, the run queue is strictly first in, first out, which may be why that lost update never showed | A goroutine enters the queue at a seeded index, and yields before 1 in 32 locks. |
| One product file was patched, for `/proc/self/statm`, and other readers of the machine's state could be added unnoticed | The process can open no real file, has one CPU, and a constant CPU time. A CPU time of 0 was a wrong guess: `node abandon` takes an empty usage for a missing heartbeat, and waited for ever. A seed now fails after 30 virtual minutes. |

55 seeds of all tests gave equal digests in two checkouts, on 8 cores and on 4. That was luck: both had temporary directories of about the same length. From a longer path, 2 of 12 seeds took another course,
because a library reads `/proc/self/exe`, and the length of that string selects a size class. `strace` showed that call, a `stat` and the host name. With those hidden, 30 of 30 seeds agreed between two paths and users.

Any edit gives a seed another course, so a log line cannot be added to a failed replay. `gdb` changes nothing: a breakpoint with a condition on the bubble's time (`((runtime.g *) $r14)->bubble->now`) and `signal SIGQUIT` dump the goroutines at any moment.
That found [K431](bugs/K431.md) and a late request for a row lock, in three runs each.

Under `go test -race`, ThreadSanitizer failed one of its own checks in `internal/txn`, probably on the timers of a bubble with several threads, and `internal/replication` took 270 s instead of 20. So CI runs the detector only in six replayed seeds.

`CGO_ENABLED=0` is not possible: the product needs cgo. `TestSeedReplaysExactly` runs one seed three times, so that a new source of nondeterminism is noticed.

## Tests that were changed after they failed

An independent check compared each with its earlier form.

| Change | Finding | Now |
| --- | --- | --- |
| `TestFailover` accepts 40P01 | The cycles are real, but a false one would pass | Lockers in key order must never get it under faults |
| It accepts 23514 | Any refusal passed, also a conservative one | The checker requires a state that justifies each |
| The hot table's first machines are never slow | It hid a remainder that stays on a slow machine without overloading it | One of them is always slow, and must not be overloaded |
| Half the writers in the fleet's tests | The bounds also hold with all of them: 596 packets/s against 1,200 | Unchanged, for its duration |
| Fewer checks after an owner's crash | They ended before its locks expired | They cover the sweep again |
| An idle meta node's packets; leaders counted by machine | 62 packets/s for each gateway were measured; one store now leads a whole triple | Unchanged |
| Waits for a known or balanced leader; restarts of all stores to lose a lock | Preconditions, which make the checks apply more often | Unchanged |
| A snapshot's table is split while it is empty | The check is as strict. A split during a write still attributes some bytes to the wrong region for good. | Unchanged |
