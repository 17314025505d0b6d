# Scans from the disk, and cheaper refreshes

## Problem

[The earlier work](scans-beyond-memory.md) was measured at a quarter of the large profile, on saturated cores, where scans from the disk took 18 s. At full size on a quiet machine the
same read path took 0.1 s. So those seconds were probably a shortage of CPU, and a loop that synced each file before it evicted it. The code still had these gaps:

1. Reading ahead made one request for each column and layer, started again with each partition, and had no bound for a store.
2. A worker that waited for the disk held a thread of the scheduler.
3. Concurrent scans did not converge. The scheduler favors a new scan for only 100 ms of its time, so the earlier reasoning that it catches up was wrong.
4. A top-100 read its other columns for about 150 (1 + ln(blocks / 150)) blocks on each store, or 600 at full size, where at most 100 are needed.
5. A refresh computed each layer that its bound cuts, and merged one result for each other layer.

## Result

Full size, 10 cores of a quiet AMD EPYC, two scans a second beside 1,000 transfers/s. Three alternating runs of 20 s, each after a restart. "Before" is the same commit without the queue,
the deferred rows and the faster eviction, so those three are not separated here. The first run of "before" alone started with its files in the page cache.

| ms | Before | After |
| --- | --- | --- |
| Scan p50; p99 | 52, 46, 71; 127, 311, 331 | 53, 58, 60; 311, 266, 302 |
| Commit p99 | 33, 29, 30 | 64, 49, 63 |
| With evicted files: scan p50; p99 | 102, 132, 124; 324, 408, 540 | 71, 104, 76; 330, 950, 501 |
| Their commit p99 | 34, 48, 46 | 51, 126, 80 |
| Their disk reads, MB/s | 133, 238, 235 | 120, 218, 151 |

The median from the disk fell by a third, and the p99 did not improve. **The commit p99 doubled.** The probable cause: 8 readers on each store filled the page cache at normal priority, and held Go processors
in system calls, where the earlier calls ran on the query threads. They are now 4, at the priority of queries. That fix is not measured.

That disk was never saturated, and the queue is for one that is. `TestConcurrentScansShareTheReadsOfASlowDisk` simulates one, with a page cache of a quarter of the table, and starts 12 scans at four times its throughput:

| | Each scan starts at the first key | Each joins a running one |
| --- | --- | --- |
| Latency, where one pass takes 200 ms | 553 to 1,232 ms | Under 250 ms |
| Requests | 1,550 | Under 800 |

`BenchmarkQuery/join` took 6.5 to 7.7 ms before format 3, and takes 6.1 to 6.7 (nine alternating samples each). The suspected regression was noise.

## Roofline

With none of its large columns cached, `trial_balance` reads 420 MB in 1,400 segments. This guest's disk gave 700 to 900 MB/s and about 3,000 requests a second, beside other users.
That is 0.5 s for the bytes, and as much for one request a segment; three requests would take 1.4 s. From the page cache, the bytes cost 0.65 ms of CPU for each MB, beside 2.2 ns a row, or 6 cycles.

One scan with evicted files read 283 MB in 281 ms, and 238 MB in 326 ms before (medians of 5, on a busy machine). So it is at the disk's limit, and only fewer bytes would help.
Over half of them are the times of customers' entries, which no block bound decides. Storing their high 16 bits apart would save 60% of those. It was not built: it changes the format, and 6% of the blocks would need a second request.

## Reads

| Option | Outcome |
| --- | --- |
| A queue for each store, whose readers only fill the page cache (chosen) | It bounds the disk's queue, and scans share a read by the segment. The pending reads also tell a new scan where to start, so no scan registers. |
| Always read ahead | Not built. A scan of cached files would wait behind those from the disk. A read of 100 µs now starts it, and fast ones let it lapse. |
| Direct I/O into shared buffers | Not built. It would give up the page cache, which by default has as much memory as the store. |

Linux cuts a `readahead` call at the larger of two device limits, so the reader repeats it for each 128 KiB.

**Top-N.** The scan announces the sort keys of a block's rows, which tightens the threshold, and keeps the block's selection. Two passes would read the filter's columns twice when the filter is selective,
and would be wrong for a volatile one. `largest_risky_transfers` went from 387 to 218 ms of CPU and from 69 to 31 MB with evicted files (busy machine).

**Eviction** freed a tenth of the limit for each repeated scan, so the cache needed many scans to change its contents. It now frees what was refused. This was not measured by itself.

## Rebuilds

Rows rebuilt for each transfer at a quarter of the size, with scans, on a saturated machine. A base with scattered inserts lasts about 1.35 million transfers, so shorter runs show too few: 12 to 98 at full size.

| Design | Transfers | Mean | Single minutes |
| --- | --- | --- | --- |
| Encoded logs, which take 20 bytes for each version instead of 100, and a delta of up to 12% | 1.69 million, from a fresh load | 167 | 62 to 260 |
| Also a delta of up to √(2fN) rows, in which an update counts once (chosen) | The next 1.35 million | 161 | 107 to 203 |

The first run began with empty deltas, which favors it. The earlier logs were not run for that long; their estimate was 200.

## Cached results

**A bound within a layer** is rounded inward to one of 64 steps. A partition that the bound cuts is a thirtieth of the first run, so without that a twentieth was out of reach.

**Merging** a result with about 200 groups took about 20 µs, against 54 µs to compute a layer of 21,000 rows. Groups of about 32 layers now have a merged result. The groups end at layers chosen by a hash, as in content-defined chunking.
One result for each partition would be lost with each rebuild in it, and would do nothing for a plain table.

| CPU ms of a refresh on all nodes, at a quarter of the size in 30 partitions, on a busy machine | With rounding | Also with groups |
| --- | --- | --- |
| `trial_balance` | 21 | 11 |
| `risk_by_channel` | 68 | 15 |
| `fees_by_category` | 61 | 25 |

The machine's load varied between those runs: uncached, they took 74, 66 and 158 ms in the first and 40, 68 and 87 in the second. So only the second row shows the gain.
What remains is mostly fixed: parsing and planning, the read barrier, and the setup of each worker for each partition.
