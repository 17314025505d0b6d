# Batches whose members fail alone

[Several decisions](decisions.md) and [credits](credits.md) have since replaced the single outcome, the deadline and the tick that followed the latency.

## The problem

0.1.0 merged concurrent write-only transactions into a group, which committed or failed as a whole. On a fleet each group
touched most stores, so one slow store, one frozen region or one conflict delayed or repeated all members. Five mechanisms limited
the damage: a window on store requests, a partition of batches by region, a second pipeline for stalled regions, two queues of resolutions,
and a spacing of writes to slow servers. Each gateway also talked to each store, so a store's packets grew with the gateways.
On 90 one-core machines it carried about 5,000 transfers/s, and on 980 about 2,500.

## The decision

- **One outcome record with a bitmap of excluded members.** Each lock names its member. A store locks the keys that it can and lists the others; no prewrite of a batch waits for a lock.
  After the deadline, the gateway commits the members whose keys are all locked. The others join a later batch under a new `start_ts`.
- **One lock for a hot row in each batch**, with each member's deltas, so that exclusion can subtract one.
- **A primary key of the batch's own**, which writes no row. It encodes the gateway, so readers know whom to ask.
- **Owners.** A batch goes to the owners of its stores, and each owner sends each machine one request a tick, with the prewrites of all gateways and the outcomes since the last one.
- **Resolutions ride on the next prewrite** of their region, or follow after 8 ticks (at most 400 ms). Until then the store has the outcome in its cache.

All five mechanisms above were deleted. The protocol model has the exclusion, the late prewrite of an excluded member and the duplicate of a shared increment, each with a mutation that it finds.

## Options that were not taken

| Option | Why not |
| --- | --- |
| A physical transaction for each member | An outcome entry and a look-up for each transfer, on top of its prewrites |
| Late members continue under the same `start_ts` | One identity would need several outcomes, and a cached outcome would no longer be final |
| A short deadline, with a second lane for late members | It was built, with 10% of the members allowed to be late, and [gained nothing](fleet-runs.md#attempts-that-gained-nothing): late members repeat their prewrites on the stores that are already the slowest. |
| One Raft log for many regions | It would remove most of the cost of an entry, which is now the largest part of a store's CPU. Not built. |

## The tick and the deadline

The tick is 4 ms plus 0.25 ms for each store, at most 40 ms. It shrinks with the transactions in progress below 256, and is 0 below 16, so a lone client waits for nothing.
It is at least a quarter of the recent prewrite latency, which is the only reaction to an overload: batches grow, and the excess waits in the gateway without locks.
These constants follow the packet model's costs at 20 and 50 ms. A shorter tick was slower on real machines.

The deadline is at least 80 ms plus the tick. It grows by half when more than 1% of a batch's members are late, and otherwise falls by 1/64.
On 90 machines one store has more than 1% of the members, so the deadline follows the slowest leaders: prewrites took 250 to 300 ms while the median request took about 20 ms.
There the tick settles at 65 to 95 ms.

## Where the outcomes are

Every commit, and every reader that meets a commit in flight, waits for the region of the gateway's outcome records. That range first moved only after a commit had taken longer than
its prewrites, which under load never happened: 28% of the commits took over 32 ms at 20,000 transfers/s. It now moves to the fastest store that the gateway owns, when its own is 1.5 times slower: 12% at 25,000/s.
That run also had the leaders off slow machines, so the gain is not this change's alone.

## A crashed large transaction

A writer that met its locks resolved them from the region's first key on, 512 KiB in each entry, and so waited for the whole clean-up. [K31](bugs/K31.md) has the fix; `4dbd9b3` had another, a resolution that starts at the writer's key, which was not taken.

[The runs on real machines](fleet-runs.md) have each step's figures.

## Contended rows after a failover

`TestFailover` allows 1.5 s. A third of its burst's writers change one guarded row, and those that a guard refuses rerun one at a time under its row lock. Each paid a tick and a deadline that were still inflated by the failover, and waited for the slowest member of its batch.

| Change | Seeds over the bound |
| --- | --- |
| None | 4 of 32 |
| No latency sample from a batch that missed its deadline; not kept | 3 of 16 |
| No batches at all, as a bound | 0 of 16 |
| The latency's part of the tick also shrinks with the concurrency, and quick lone commits lower it | 5 of 32 |
| A transaction that has waited for a row lock commits in a batch of its own | 2 of 32 |

With the deadline also at most 8 times the recent latency, 2 of 32 seeds failed, at 1.55 and 1.60 s. Making every rerun urgent too gained nothing (2 of 20), and was not kept. The causes lay elsewhere; see [contended-failover](contended-failover.md).

## The port to the fixed code

Batches were written in `4dbd9b3`, beside 320 fixes of the code that they replace. These had to be made again.

| Fix | In batches |
| --- | --- |
| [K32](bugs/K32.md) | The deadline excludes the writers of an unavailable region, so the timer that split a group is gone. |
| [K74](bugs/K74.md), [K178](bugs/K178.md) | `4dbd9b3` let each new commit lock its other rows before it found the outage, and a large one kept them for 15 s. Now a commit first waits if another one waits for the leader of one of its regions. A large commit rolls back after 2.5 s of failures in one region, and is retried under a new `start_ts` instead of failing with 40001. |
| [K36](bugs/K36.md), [K80](bugs/K80.md) | Liveness notices go to all voters of the primary's region, and an old transaction takes its age from the oracle. |
| [K209](bugs/K209.md), [K210](bugs/K210.md) | One call still tries every relay. The choice of the relay with the oldest failure in `4dbd9b3` solved the same problem, and was not taken. An election ends relayed calls, as there. |
| [K258](bugs/K258.md) | Owners retain rows of exchanges, so a stopping gateway waits for them too. A stage adds no stopping store to its executors; one that did needed 17 s to stop. |
| The bound of a commit timestamp | If the checks of a batch expire, it repeats those of all members. One failure rolls back the whole batch, and the others join a later one. Excluding only that member would race with a duplicate of the first commit. |

[K139](bugs/K139.md) remains: a batch has one outcome record, as a group had.
The pacer of `transport`, which delayed writes and syncs on a busy machine, was deleted with the five mechanisms above, because the tick bounds the packets.
