# The cost of keeping small and busy segments current

## Problem

On 90 one-core machines, with about 150 replicas of 300 to 5,000 rows on each store, rebuilds and indexing took 9 to 12% of the stores' CPU and
checkpoints 2 to 3%. A segment was rebuilt after 1/32 of its rows or 16 versions. That ratio counts the cost of a row, about 0.15 to 0.3 µs, and ignores the
fixed cost: creating the file alone took about 0.7 ms.

## Method

Three stores, a gateway and the load shared 3 cores of a busy machine. The figures are the CPU seconds of `maintainSegment` in profiles of the three stores
over 25 s, from **one run each**. Other changes landed between the builds, so total CPU and latencies are not comparable.

- *Wide*: 150 regions, 50,000 transfers loaded, 330 transfers/s, 8 scans/s.
- *Hot*: one merchant, 4,000 transfers/s, 8 scans and range queries a second.
- *Medium*: 60 regions of about 20,000 rows, 1,500 transfers/s, all stores on one core.

| Build | Wide | Hot | Medium |
| --- | --- | --- | --- |
| Before | 4.01 | 6.14 | |
| Changes 1 to 4 | 0.39 | 3.65 | 1.81 |
| Changes 1 to 6 | | 2.32 | 2.20 |

The wide run is too short for most segments to reach the new threshold, so it overstates the gain. A longer one failed on a full disk.

## Changes

1. **A fixed cost.** A segment counts as at least a quarter of the target size, so it waits for 512 versions. An overlay that is small but read often
   would then stay for good, so readers count its rows and force a rebuild once they have paid for one. Wide, `rebuildSegment`: 3.53 to 0.18 s.
2. **Indexing in batches of 32.** Visiting a segment for one version is mostly cache misses. Wide, `indexOverlay`: 0.33 to 0.18 s.
3. **A cheaper version.** The search for its base row encoded a key at each probe; it now compares integers. Hot, `findRow`: 1.74 to 0.68 s. That also
   made scans over many committed locks about 1.6 times as fast (`BenchmarkScan/patches`). The Go map of keys became a table without pointers: 0.86 to 0.30 s.
4. **Fewer repeats under fast writes.** The last second of versions cannot be merged, and is copied, decoded and checkpointed again after each rebuild.
   It may now be a third of the log, not half; a follower does not decode it; and such a segment is not checkpointed. Hot: 4.9 to 3.1 million rebuilt rows on one store,
   and `writeCheckpoint` 0.47 to 0.24 s. Old reads hold back a rebuild only up to half of the log's limit: by calculation, at 20,000 rows/s one read that was 2 s late overflowed it.
5. **Young segments wait for 8 times as many versions**, for 10 s. This is the second step in the hot column. In the medium profile it cut the rebuilt rows
   from 3.0 to 2.3 million, but the profiles show no gain.
6. **Trimming.** Segments ignore splits, so removing a filled region dropped the segment that also held the growing one. It now keeps serving that part. Covered by tests; not timed.
7. **Announcements.** Once one store led all regions of its triple, the others were never scanned, and had no segments for a hedged request or a failover.
   They now build when the leader is first scanned, and pay for maintenance again. Covered by a test; not timed.

`BenchmarkScan` without patches varied by 40% between runs of one build, and showed no difference beyond that.

## Considered, not built

- **Rebuilding at 1/8 while memory is plentiful.** Medium segments still re-encode 16 to 32 rows for each version, and two thirds of that is compressing and writing
  the file. But an overlay of 10% halves the speed of a scan, and on a follower it must all be indexed after a failover.
- **No file for a tiny segment.** A restart of a store with thousands of them would read the row store, and they could not be evicted.
- **Rebuilds on the query threads.** Those have half the priority, and a rebuild holds a lock that the apply loop needs.
- **A cheaper fragment.** It took about 4 ms on the real machines, spread over decoding the plan, the barrier, patches and the scan, with no dominant part.
