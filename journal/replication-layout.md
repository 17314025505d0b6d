# The packages of replication

## Problem

One package had the Raft loop, the log, the recovery and the snapshots. Any file could change any of their fields, and a test of the journal had to build half a `Host`.

## Decision

Each part that has state of its own became a package. Behavior and formats did not change.

| Package | Owns | Lines | Its tests |
| --- | --- | --- | --- |
| `raftlog` | The index, cache and spilled entries of a log; the journal's record and checkpoint | 407 | Random appends, truncations and checkpoints against a model |
| `recovery` | The reports of one replica, without I/O; the node's proofs and its sync counter | 570 | Scripts of reports; restarts of a disk |
| `snapshot` | The rate limit; the sessions and their staged files | 295 | A stream across a crash and an expiry |
| `layout`, `codec` | Nothing: keys and varints | 162 | |

| | Before | After |
| --- | --- | --- |
| Lines of source in `replication` itself | 8,928 | 7,963 |
| `Replica`: fields, methods | 47, 150 | 47, 150 |
| `Host`: fields, methods | 34, 102 | 35, 103 |
| `logWriter`: fields | 12 | 9 |

So the two large types did not shrink. What changed is that the fields behind `Replica.log`, `Replica.recovery` and `Host.disk` are private. The host's state on the disk also has its own mutex; it used that of the log writer.

## Not done

- The goroutine of the group commit stays in `replication`: it releases Raft messages and schedules replicas, so it would need both as callbacks.
- Elections are 15 methods of `Replica`. Each reads Raft's state and the liveness of the members, so a state machine would take most of the replica as its input.
- There is no common service for the liveness of peers.
