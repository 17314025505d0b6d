# Do the random tests find the bugs of 0.4.0?

The random histories of 0.4.0 missed [K1001](bugs/K1001.md), [K1003](bugs/K1003.md), [K1004](bugs/K1004.md) and [K1005](bugs/K1005.md). Each fix has tests of its own schedule, but those find no relative of the bug.
So each fix was reverted through an overlay, and only the generators were run. A run is what CI runs.

| Bug | Reverted | Generator | Found |
| --- | --- | --- | --- |
| K1001 | A pending staged version is cached | `TestRandomHistoriesMatchCommitOrder` | 3 of 5 runs |
| K1003 | 40003 comes after 1 s, and a canceled member is sent again | `TestReadsAfterUnknownOutcomesAreFinal`, on the history workload | 2 of 3 runs |
| K1003 | Only the first of those | The same | **0 of 3 runs** |
| K1004 | A fence exempts its peer | `TestRandomRollbacks` | **0 of 24 seeds** |
| K1004 | The same | `TestRandomMovesBesideAnOldDisk`, new | 3 of 3 runs, in 2 of 24 seeds each |
| K1005 | A heartbeat omits the store's highest timestamp | `TestRandomFaultsBesideOldMetaDisks`, new | 3 of 3 runs, in 8 of 24 seeds each |

The simulation was not run with these. It never returns all meta disks at once or steps the clock, so it cannot reach K1005.

## The new generators

`TestRandomRollbacks` loses at most 0.5 s of writes, and all peers are reachable at the restart, so no fence matters. The new test isolates voters for long enough to fence them, moves replicas, and gives the copied node no way to raise its disk counter.
It then restarts the old disk beside each other node alone, from the same copies, because only one of the four pairs can lose the write.

The test of meta cuts random stores off from it, steps the clock and commits, with the copy at a random step. Its first form had four steps and 8 seeds, of which one found the bug: only the last step counts, because each heal lets the heartbeats through.
It also failed once in 200 seeds on the correct code, because a region that changes its leader cannot commit without meta. It now heals and repeats such an insert.

On the correct code, 600 seeds of the first passed, and 25 runs of the second's 24 seeds.

## Not covered

The history workload does not find an early 40003 alone. That probably takes a commit that arrives 1 to 2 s late, after a read through another gateway, and the workload has only one resolver, which stays on its gateway.
`TestReadAfterACanceledCommitIsFinal` and `TestUnknownOutcomeModel` have that schedule. The variant of K1004 with one fence was not reverted separately.
