# A model of the protocol as built

## Problem

The simulation samples interleavings. Increments, commit groups and two shortcuts of the read barrier each rest on an argument about all of them.

## Options

- **One model** of Raft, barriers and transactions multiplies their state counts. The barrier alone has a million states. Not built.
- **Two models**, where the second assumes what the first shows: after a barrier, a region looks like one copy with a `max_read_ts`. Chosen.
- **TLA+** would need Java in the tests. A breadth-first search over comparable Go structs is 40 lines.

## Results

| Model | Scenario | States |
| --- | --- | --- |
| Barrier | A read of rows, which may pass by a comparison of logs; the same with a split | 278,280; 1,243,048 |
| Barrier | An outcome look-up; the same with a split | 154,987; 606,707 |
| Transactions | Two increments; an increment and a put; two increments and a put | 11,965; 5,335; 528,792 |
| Transactions | Three increments near the column's limit | 20,657 |
| Transactions | A batch with a failing member; the same with a put | 8,113; 414,443 |
| Decisions | Two members of a batch, with a cache, a gateway and a reader; a decision that is sent again | 341,714 |
| Stagings | A staged change, a put, a reader and garbage collection | 41,282 |
| Guards | Three batches; combined increments | 441 to 2,057 |
| Row locks | Two transactions; three | 413 to 4,681; 44,555 to 464,767 |

All pass, in about 20 s of CPU time, and each removed rule gives a counterexample.

The barrier's index needs the entries that the leader has applied, the first of its term, and splits: a follower can apply a split first, and the new region can commit. An outcome look-up also needs the commits in flight.
Other committed entries may be skipped, because only a leader that has applied a prewrite acknowledges it. A comparison of logs is enough for rows, and not for an outcome: it raises no `max_read_ts`.
A commit in one phase would need the full barrier for every read.

The row lock model lets any grant vanish at any time. Writing it down showed a [lost update under `FOR SHARE`](row-locks.md#what-went-wrong); the rule that was in the product is now one of its mutations.

A reader waits for at most one decision of a batch. The first model of that passed without the rule that the gateway raises its later decisions before the wait:
a batch requests each timestamp after its previous decision, which is enough by itself. The model now lets it request the timestamp earlier, so that the rule is tested.

## Limits

A second election exhausted 24 GB, so interleavings that need three terms are not covered. The rule that a barrier fails if the term changes during its
wait is in the model, but its removal is not tested. A split by either leader has 3.1 million states and passed once; the test lets only the first leader split. The search stops at states from which no violation can follow.
Staged inserts, stagings across a merge, moves, the end of a merge, queues of row locks and deadlocks are left to the simulation.
