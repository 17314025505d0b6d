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
