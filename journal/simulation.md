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
- **Duplicating frames in the network** was rejected. A call that runs twice but answers once cannot happen over TCP, so it would raise
  false alarms about "rejected means not applied". Blocked links already deliver a request after its caller has retried.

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
- A disk rolled back by less than one heartbeat is still recognized only through the peers' logs. Having peers remember each node's durable
  journal position would turn every rollback into the well-tested case of a new node. It is not built.
- pgx's `CopyFrom` waits on a mutex during a network read, which stops virtual time, and pgx drains a failed connection for 15 s after the test ends.

Stalled disks and paused processes are not simulated: a blocked file system call holds Pebble's mutexes, which would stop virtual time too. Chaos runs cover them.
