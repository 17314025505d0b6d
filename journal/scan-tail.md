# What the slowest scans wait for

These are traces and single runs on [90 one-core machines](where-the-time-goes.md#ninety-machines) at 25,000 transfers/s. Latencies are in ms. Clusters differ more than most changes do, so variants alternated within a run where they could.

## Garbage collection

All nodes used to start their collections at the same times, so that a wide query meets all of them or none.

- **Stores no longer do.** In that slot, a fragment's p99 was 90 to 128, against 38 to 50 outside it, and a hedge found only replicas that collected too. Without the alignment it was 52 throughout.
- **Wrong guess: a heap of three times the size for the stores.** The first touch of those pages is slow on virtual machines. Copying and clearing took 34% of the CPU time, and the runs collapsed.
- **Gateways still do,** because no hedge avoids a gateway. Theirs and the load generator's took 250 to 300 every 28.8 s, which is 1% of the time, and so set the p99. A busy gateway now allows 11 GiB of garbage, which lasts a minute.

## Flushes, splits and rebuilds

- The replicas of a region get the same writes, so a triple flushed its memtables at once. Their size now varies with the node's name. The gain was not measured alone.
- A split left keys without a route ([K1260](bugs/K1260.md)), and the first reader of a rebuilt segment indexed its overlay ([K1261](bugs/K1261.md)).

## Hedges

| Variant | p99 of a scan's last store |
| --- | --- |
| **Default, kept** | 85 |
| Earlier hedges | 103 |
| No early hedges | 100 |
| Hedges only for a stalled store | 157 |
| A lower priority for long fragments | 82 |
| The same, with other hedges | 106 |

## What remains

About half of the slowest scans ran beside `card_velocity`, the heavy query of the mix, which occupies every one-core machine at once. A lower priority for its fragments gained nothing measurable.
