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
| Barrier | A read of rows, which may pass by a comparison of logs | 1,018,423 |
| Barrier | An outcome look-up | 461,775 |
| Transactions | Two increments; an increment and a put; two increments and a put | 11,965; 5,335; 528,792 |
| Transactions | Three increments near the column's limit | 20,657 |
| Transactions | A group with a failing member; the same with a put | 2,331; 115,689 |

All pass, in about 10 s. Removing any one of 24 rules gives a counterexample. The models found no bug in the protocol.

The barrier's index may skip a prewrite in flight, but not a commit in flight or an entry of an earlier term. A comparison of logs is enough for rows,
and not for an outcome: it raises no `max_read_ts`.

## Limits

A second election exhausted 24 GB, so interleavings that need three terms are not covered. The rule that a barrier fails if the term changes during its
wait is in the model, but its removal is not tested. Splits, merges, moves and restarts are left to the simulation.
