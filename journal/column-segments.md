# Column segments and their overlay

## Problem

Scanning Pebble and decoding rows gives 3 million rows/s per core. The goal is 100 million or more, on tables in which
random keys change all the time, so every segment is always out of date.

All figures here are from `go test ./internal/scan -run '^$' -bench .`: one core of a shared 32-core AMD EPYC with AVX-512,
1,048,576 rows of 11 columns, a filter that passes half of the rows, two output columns, no operator behind the scan.
Identical runs differed by up to 30%.

## Where changes go

| Changed rows (a third each: inserts, updates, deletes) | A: sorted rows, merged by each scan | B: decoded once, with validity intervals |
| --- | --- | --- |
| 0 | 2,342 M rows/s | 2,342 |
| 0.1% | 247 | 1,665 |
| 1% | 50 | 1,513 |
| 10% | 10 | 289 |

**A** keeps changed rows as sorted keys and values. Each scan finds each key in the base, masks that row and decodes the new
one: 1 to 4 µs per change per scan, mostly cache misses in the search. It is the obvious design, and it loses the whole gain at
1%. It remains in the product as the path for patches (locks that committed and a transaction's own writes), of which there
are few; the benchmark's `patches` cases measure it. Its figures exclude the sort, so they flatter it.

**B** (chosen) does that work once, in the background. An entry holds the base row that it overrides, the row of its decoded
copy and the interval `[commit_ts, next commit_ts)`. A scan at T tests the intervals and gathers the live rows: about 25 ns per
change. The apply loop only appends the bytes to a log.

**B with bitmaps** (current). The 25 ns were the test of each entry's interval, by every scan. The overlay now maintains two bitmaps for the
state after all its entries: overridden base rows and live decoded rows. A scan copies them and undoes the entries above its T, which a running
maximum of `commit_ts` confines to the last few. Dead versions of a hot row then cost one bit each.

| M rows/s, median of three alternating runs, AVX2 | 0 | 0.1% | 1% | 10% |
| --- | --- | --- | --- | --- |
| Intervals | 1,279 | 1,206 | 1,069 | 374 (340 to 421) |
| Bitmaps | 1,234 | 1,006 | 1,011 | 670 (643 to 719) |

Only the last column differs by more than the noise. With AVX-512 it went from 321 to 732. What remains, about 10 ns per live row, is gathering,
filtering and gathering again without the packed kernels. Presenting the overlay as further blocks would remove that, but 10% occurs only
in a burst that outruns the rebuilds.

**C**, not built: materialize the overlay at each reader's T and let later readers extend it. It needs no intervals, but two
scans that overtake each other need two copies, and a reader with an older T needs the raw log after all.

## When to rebuild

A rebuild re-encodes the whole segment, so the threshold trades background work (cost per row / threshold) against scan work
(25 ns x threshold / 2 per row). At 1/32, a scan pays about 0.4 ns per row on average, and a change costs 4 µs of rebuilding and
1.8 µs of indexing.

| Change | Rebuild, ns per row |
| --- | --- |
| Decode to strings, merge, hash the strings into dictionaries again | 323 |
| Carry dictionary codes over, stop counting distinct values after 1,024 nearly unique rows, reuse one column's buffers | 188 |
| For comparison, a build from Pebble | 830 to 900 |

Those three were measured together; the profile attributed 150 ns of the 323 to hashing.

**A cost-based schedule** was built in commit `dd77d5f` and removed in the next. It rebuilds when the overlay rows that scans have read have cost as much as a
rebuild, or at 1/16 at the latest. `-bench Maintenance -benchtime 100x` changes 0.25% of the rows per step, with this many scans between steps (one run, busy machine):

| Scans per step | Fixed 1/32: rebuild µs per change; scan ns per row | Cost-based |
| --- | --- | --- |
| 1 (the ledger's `accounts`) | 5.4; 2.6 | 2.6; 2.0 |
| 30 (its `transfers`) | 6.2; 0.72 | 2.7; 0.79 |
| 300 | 5.2; 0.56 | 8.6; 0.58 |

At the ledger's rates it amounts to a threshold of 1/16. That halves the rebuilds of leaders, a quarter of all, or under 1% of the stores' CPU.
It makes their scans up to a tenth slower and doubles their overlays' memory. With many scans it rebuilds more and gains nothing. The fixed ratio stays.

**Background cost**, from a profile of a store at 4,000 transfers/s: rebuilding 2.5% of its CPU (of which writing the file 0.7), logging versions 1.1%,
checkpoints 0.8%. A store that also serves scans indexes its overlays at about 3 µs per change.

**Overlays of a store that is larger than memory** would take more memory than the limit even below their thresholds: 3% of the rows at 400 bytes
each is 12 bytes per row. Above a quarter of the limit, the largest are now rebuilt early.

A rebuild that merged everything would make the new segment too new for scans that are already running, and each of them
would fall back to Pebble at 300 times the cost. So a rebuild merges only versions older than the oldest recent read, plus
one second.

## A base without a barrier

The first plan was to build a segment from a snapshot read at S, with a read barrier and lock resolution, and to drop later
arrivals at or below S. That makes the builder a cluster client that can stall on any unavailable region. It is unnecessary: a
reader already turns committed locks into patches. So the base copies whatever is applied, and a late version simply enters the
overlay, whatever its timestamp.

Two hazards appeared while reasoning about this, before any test ran:

- A late increment reports an old version and then the newer versions that it rewrote. A rebuild that cut the log between them
  would put the newer one in the base and let the older one override it forever. The cut is therefore taken between reports.
- A reader takes its view, garbage collection removes a deletion, and a segment is built before the reader lists segments.
  The segment's S does not reflect that deletion. A segment therefore serves only views that were taken after its source view.

## Segments across a restart

The first version deleted its files at each start, on the estimate that any way to recover the overlay would gain only a factor of three.
That was wrong: see [scans after a restart](scans-after-restart.md#stored-segments). The files have [their own encoding](segment-file-size.md).

## Encodings

Every column is bit-packed offsets from a block minimum, so there is one kernel family, and any row can be read in constant time.
That lets the overlay search the key columns directly; stored keys would have added about 10 bytes to the 43 per row.

Run-length encoding was left out. A sorted key column already packs to a few bits, or to none, per block, and runs would
make the search slower.

| M rows/s, 20 bits / 42 bits | Range filter | Unpack, half selected |
| --- | --- | --- |
| Portable Go | 250 / 250 | 500 / 490 |
| AVX2 | 1,560 / 1,980 | 1,680 / 1,820 |
| AVX-512 | 10,100 / 5,100 | 3,760 / 3,550 |

Low-cardinality text uses one append-only dictionary per table column, not one per segment. Operators cache work per dictionary,
and with regions of 400 rows a 40-entry dictionary would be hashed again for every 400 rows.

A region of 400 rows costs about 2.5 µs, nearly all of it cache misses on the segment's metadata and first bytes.
Prefetching all columns when such a segment is opened, and storing its one block descriptor inline, gained about 20% together
(two alternating runs: 130 to 197 M rows/s before, 168 to 259 after; with overlays 74 to 112 before, 106 to 110 after).

### The cost of a small region

In a profile of the wide ledger (2,400 regions of 40 to 80 rows per store and scan), a region cost 4.3 µs here, nearly all of it cache and TLB misses.
The rows themselves need 0.05 µs. The first benchmark scanned every region repeatedly from a warm cache, and showed no gain from either
change below, also in three alternating runs on an idle machine. It now scans a third of the regions after overwriting the caches. Median ns per region, three runs each:

| Rows per region; overlay | Before | End keys inline for the search, no prefetch | The same, prefetching two segments ahead |
| --- | --- | --- | --- |
| 64; none | 1,198 to 1,412 | 1,410 to 1,540 | 968 to 1,278 |
| 64; 2% | 1,653 to 2,046 | 1,759 to 2,081 | 1,402 to 1,661 |
| 400; none | 1,259 to 1,360 | 1,606 to 1,623 | 1,032 to 1,201 |
| 400; 2% | 2,453 to 2,572 | 2,682 to 2,992 | 2,246 to 2,345 |

"Before" prefetches a segment's columns when it is opened, which the middle column lacks; the inline keys alone show no gain here. Together the changes save 10 to 25%.
The overlay's chain of five pointers cannot be prefetched. Much more would need one segment for many regions that are not adjacent, so that a request
reads a few large segments under a mask. That was not built: at 4.3 µs, a scan of 72,000 regions spends 10 ms on each of 30 stores.

## On the cluster

Six stores on a quiet 32-core EPYC without AVX-512, 10 million transfers.

**Followers paid for work that nobody read.** Reads go to leaders by default, but every replica indexed each version within
100 ms. A segment gets a few versions per interval, so each one missed the cache at every step: 5 to 8 µs per change, against
1.8 in the benchmark. A segment that has not been read for 10 s now only logs, and waits twice as long for its rebuild. Upkeep
at 10,000 transfers/s fell from about 12% of store CPU (timed by the metrics) to 3.9% (profile, logging included).

**A new leader is cold.** After a restart or a move, its scans of Pebble would take 0.3 s per region and set the p99, while two
followers hold segments. Waiting for the build before serving would delay failover. Instead a store may decline ranges without
segments, once, and the gateway reads them from a follower. In a run with `kill -9` and restart of a store under churn, scan p99 was
1.4 s in the 5 s that contained the failover and 21 to 23 ms in each later interval. There is no run without declining to compare.

**Retention deletes.** A table of 500,000 rows with increasing keys took 20,000 inserts, 20,000 deletes and 2,000 updates a second
for 140 s, with 10 s of retention and 8 MiB regions. Bases stayed at 1.6 MB and overlays at 10 to 16 MB, nothing was built from Pebble
again, and of 269 scans only the first read the row store. The machine was too loaded to judge latency. In
[30 minutes of the ledger](figures-of-0.1.0.md#thirty-minutes-with-retention), bases stayed at 4.7 to 4.9 GB and overlays at 1.2 to 1.4 GB.

**Data larger than memory** was limited by allocation, not by the disk: with a 64 MiB store limit, a scan of 4 million rows that read
14 MB of columns took 22 to 46 ms from the page cache and 47 to 116 ms cold. With buffers reused across segments it took 10 to 18
and 25 to 38 ms (one loaded machine, old version first). A store with 67 full regions is measured [with the file encoding](segment-file-size.md#what-it-costs).

## Queries that were not tuned for

2 million orders with a UUID key, 50,000 customer names, NULLs and `numeric(38,18)`; 20 queries; 3 stores on a heavily loaded
machine. CPU ms of all nodes, about 8 of which are fixed cost. DuckDB's own times varied by up to 2x between runs.

| Query | First run | Last run | DuckDB | What changed |
| --- | --- | --- | --- | --- |
| Wide numeric compared with a constant | 1,568 | 149 | 67 | The constant takes the column's scale once; equal scales compare without `big.Int` |
| `extract(year)` of a date, `min` and `max` of a numeric | 539 | 38 | 19 | Calls on dates and small integers are memoized; typed extremes |
| Group by 50,000 names | 669 | 209 | 191 | See below |
| Distinct count of those | 602 | 136 | 140 | See below |
| Join on those | 354 | 125 | 160 | See below |
| Extremes and counts of nullable columns | 175 | 75 | 123 | SIMD selection of non-NULL rows |
| `sum` of a wide numeric | 121 | 62 | 92 | A decoder without varint loops; two overlapping loads instead of a copy |
| `stddev` of floats | 103 | 54 | 53 | Two passes per batch instead of a division per row |

The geometric mean of DuckDB's time over Tessel's went from 0.65 to 1.5. The run before the last, without the last two changes, gave 1.2;
part of that step is noise in DuckDB's times.

Raising the shared dictionary from 512 to about 130,000 entries first made the grouping **slower**, 1,123 ms. The partial aggregate
sampled its keys, saw few recur, and bypassed its table, now with an extra indirection per string. A column of half NULLs and half
unique values also filled its dictionary. Three more changes were needed: codes index group IDs directly and never bypass the table
(438 ms); a dictionary needs many repeated *entries*, not repeated rows; and a worker is started per 256,000 segment rows, not per
2 MiB of region, because each worker hashes each name once (262 ms).

Six of the 20 are still behind DuckDB. The worst compares numerics beyond 64 bits (0.45x), which need a 128-bit vector storage.

## Can the tests fail?

Six rules were removed, one at a time. The seeded comparison with the row store caught five: the check of S against T, the order of
late versions, carrying late versions over a rebuild, invalidation, and the span check of overlay rows. It missed the rule that a
segment serves only later views, which now has a test of its own. No test yet forces a rebuild into the middle of a report.
