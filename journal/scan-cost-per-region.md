# The gateway's cost per region of a scan

## Problem

In a gateway's profile on 102 stores, with scans over 57,000 to 80,000 regions, 8.3% of the CPU time went to removing covered
spans from the pending B-tree, and 8.0% to `GroupSpans`. Both run on one goroutine per query, so they add directly to its latency.
Most of it was key comparison.

## Changes

Both benchmarks ran on a shared 32-core machine at a load average near 78. Only large ratios are reliable.

| Change | Benchmark | Before, ms | After, ms |
| --- | --- | --- | --- |
| Checksum instead of the tree | `BenchmarkCover60000RegionsOf100Stores` | 87, 88, 103 | 0.87, 0.94, 1.2 |
| `Table.Cut` compares twice per region | `BenchmarkGroup30000Of150000Regions`, 3 runs | 18, 26, 28 | 16, 17, 20 |
| | The same, 6 runs beside other tests | 27 to 70, median 46 | 22 to 50, median 28 |
| Keys copied into `Region` (removed) | 3 runs | 16, 17, 20 | 14, 15, 21 |
| | 6 runs | 22 to 50, median 28 | 21 to 38, median 27 |

**Checksum.** A span counts as hash(end) - hash(start), and the pages must sum to the requested spans. That detects any gap or
overlap, in any order, without memory. The trade-off: the tree refused an overlapping page before its delivery, while the checksum
fails the query at its end, and not at all if a `LIMIT` stops it earlier. Each response is still checked against its own request
before delivery, so only a defect in the gateway's own dispatch is detected later. Ordered scans keep the tree, which their gate needs.

**Keys in the region.** The guess was that two cache misses per region for its keys dominate. The gain was within the noise, for
48 more bytes per region, so the next commit removed it. Commit 847abee has the code.

The grouping benchmark used to insert regions in key order and scan the same ones each time, which hid the cache misses. It now
inserts them in random order and rotates the range.

## Not done

Grouping still takes about 0.5 microseconds per region on the loaded machine. Caching the groups per routing snapshot would rarely
hit, because each route change makes a new snapshot. Spans are still one protobuf message each.

## Runs of regions

A presplit table has runs of about 75 regions with the same replicas. A router now keeps a second tree of those runs, which each route change updates in logarithmic time, and groups by it.
`BenchmarkGroup72000Of144000Regions`, one run each on a busy machine, in ms:

| Regions in a run | By regions | By runs |
| --- | --- | --- |
| 75 | 3.2 | 0.065 |
| 25 | 3.2 | 0.32 |
| 1 | 7.9 | 8.9 |

Everything else on a gateway was already proportional to the spans, which are the runs.

## Broadcasts

A join with a small table sent all of it to each owner and store. With 10,000 merchants that is at least 17 KB, by the width of their keys, for each of 972 stores and 24 owners, where a kilobyte costs about 100 µs at each end.
If the join is on the first primary key column, each now gets the rows of its key ranges, so the input crosses each level once. Aggregating by that column first and joining at the gateway would
help only aggregates. The gain in latency was not measured alone.
