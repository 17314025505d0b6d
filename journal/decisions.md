# Several decisions for each batch

## The problem

A [batch](batches.md) had one outcome, so it waited for its slowest store, up to a deadline that grew while more than 1% of the members missed it.
On 90 machines one store has more than 1% of the members: prewrites took 250 to 300 ms while the median request took 20 ms. The tick followed that latency, and was paid twice.
An owner answered only when all its stores had, and a store only when all its regions had.

## The decision

- **The outcome record is a list.** A commit command names some members and leaves the record open; the last one, or a rollback, closes it. A batch with one decision writes what it wrote before.
- **A batch has one decision in flight.** It starts one when all remaining members are answered, or 10 ms after the first. A gateway has at most two requests in flight to its outcome range, and further decisions share the next.
- **Results travel as they arrive.** A store calls back its owner after 30 ms if only some regions are done. An owner reports to each gateway within 8 ms. Both repeat everything in their response, so a lost report costs only time.
- **A failed member needs no record.** Only the gateway proposes commits, so its promise to send none is final, and it publishes the exclusion at once.
- **Stores resolve what is decided**, and keep the rest of a lock group as a remainder, which readers see only once the apply batch is committed.
- **An open outcome names the timestamp through which it is complete**, so it can be cached. A gateway raises its next decision above every read that it has answered, so a reader waits only for a log entry in flight, and not for the oracle.

The adaptive deadline and the tick that followed the latency were deleted. The protocol model has the new rules, and finds a violation without each of 11 (57,145 states).

## What changed from the first design

| First design | Built | Why |
| --- | --- | --- |
| A decision tick for all open batches | Each batch decides by itself, and the requests are shared | A complete batch waits for no tick. The commit checks of one batch can block, for a catalog read or a shared row lock, and would have blocked all. |
| Cumulative sets, each above the previous decision | Disjoint sets, in any order | With one decision in flight, a duplicate is a set that is listed already. No rule needs an order of the timestamps, and the model passes without one. |
| Close after 500 ms | After 2.5 s, the lock's lifetime | A late member delays nobody. With a fixed 500 ms, no batch would ever commit on a disk that is slower than that, which the adaptive deadline had covered. |
| A combined increment is written when all its members are decided | With each decision | Waiting makes the early parts late increments, which rewrite all newer versions. One rule for all locks is also simpler. |
| The store's answer waits for all its regions | Early results | A region without a majority would delay its store's other regions for the whole timeout. Failing the slow regions after a grace period would starve a region whose followers are always slower. |
| New batches leave a range after 60 ms | When a member has waited 30 ms for the primary lock alone; after 200 ms the members follow them | An absolute time fires for every range in an overload. A stalled range also stalls the primary locks of new batches, so they are the only probe needed. |

An open record below the GC safe point must be closed, and not answered with "below the safe point", which its callers take for a rollback of all members.

## Measurements

`scripts/measure-stalls steady:15 stalls:30` on 32 cores: 24 one-core machines, 4 gateways, 6,670 transfers/s. Commit p50; p99 in ms. The old and new runs did not alternate.

| | No stalls | Stalls of 150 ms, 0.5% of the time |
| --- | --- | --- |
| One decision | 50; 102 and 45; 73 | 54; 284 and 50; 240 |
| Several | 43; 67 and 43; 69 | 46; 196 and 45; 192 |

The mean of 43 ms is 11.5 for the gateway's tick, 25 for the prewrite with the owner's tick and report, and 7 for the decision. A batch took 1.4 decisions.
A transfer needs three stores, their owners and its own gateway, so more than 1% meet a stall, and the p99 stays near one stall's length. Of 50 logged commits over 200 ms, 46 waited for a prewrite.
With 24 machines few batches met a stall even before, so this rig understates the gain on 1,000.

## Not done

[K139](bugs/K139.md) remains for the members of the decisions in flight. Those whose decision was still queued now retry elsewhere.
A second copy of the record in another range would need a rule for two copies that disagree, which is a consensus of its own.

The ranges of the busiest merchant were not changed or measured. On 90 stores with 45,000 regions at 5,000 transfers/s, one run of 12 s had a commit p50; p99 of 41; 81 ms, and 4.5 ms of CPU for a transfer, as before.
