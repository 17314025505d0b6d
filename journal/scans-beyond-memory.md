# Scans of a ledger that exceeds memory

## Problem

`scripts/run-large-profile` loads a ledger of 6 times the stores' memory. At a quarter of its size, on 6 busy cores, two scans a second beside 1,000
transfers/s collapsed: p50 45 s, a quarter of the transfers failed, and stores reached 1.7 times their limit. Profiles showed four causes:

1. A scan read and decoded each of its columns whole, before any filter. A top-100 decoded every `reference`.
2. Those buffers were not counted, and a decoded string kept its whole column alive.
3. One new version loaded all key columns of its segment.
4. Full overlays rewrote whole segments for about 250 versions each.

## Result

At a quarter of the size, on 10 cores of a quiet AMD EPYC, without cached results: three alternating runs of `scripts/run-large-profile --scale 0.25 --seconds 15 scans`
with `GOMAXPROCS=6`, each after a restart.

| Case | Before | After |
| --- | --- | --- |
| Two scans a second beside 1,000 transfers/s: p50, ms | 480, 487, 920 | 63, 45, 50 |
| Their p99 (the slowest of about 30), ms | 2,118, 1,653, 6,623 | 227, 110, 422 |
| Commit p99 beside them, ms | 82, 81, 164 | 29, 29, 48 |
| A store's peak resident size over its limit | 1.08, 1.04, 1.19 | 1.04, 0.96, 0.97 |
| Rows rebuilt for each transfer, one run of 10 s | 1,892 | 79 |
| Rows loaded a second, one run | 268,000 | 235,000, while earlier tables' segments are built |
| `BenchmarkQuery/join` in memory, ms | 6.6, 6.4, 6.3 | 6.2, 11.0, 9.9 |

The other four cases of `BenchmarkQuery` had overlapping ranges. On a busy machine `join` was faster than before, so a regression there is neither shown nor excluded.

Single runs of 45 s at a quarter of the size, on 6 cores that other jobs kept saturated, without cached results. Trust the counts and the memory more than the latencies.

| Case | Before | After |
| --- | --- | --- |
| Rows rebuilt for each transfer | 1,728 | 110; 125 in a second run |
| Two scans a second: p50; p99; failed scans and transfers | 45 s; 57 s; 26 and 11,117 | 0.36 s; 2.6 s; none. With twice the load on the machine: 4.8 s; 16 s; none |
| The same from the disk | 52 s; 60 s; 57 and 1,191 | 18 s; 32 s; none. With twice the load: 18 s; 53 s; 2,012 transfers |
| The dashboard mix with deletes: scan p50; p99 | 21 s; 59 s | 0.42 s; 3.7 s |
| A store's peak memory over its limit, in those cases | 1.69 to 1.81 | 1.03 to 1.07 |

Such short runs end before the segments with scattered inserts need a new base. By the formula under [Writes](#writes), that raises the rebuilt rows to about 200.
The reads and the deltas were not measured apart, but only the deltas act in the first row.

## Roofline

At full size, `trial_balance` covers 90 million rows of about 65 bits, or 730 MB. Block bounds decide `created_at` for most merchants' entries, which leaves about 430 MB.
`pread` and CRC-32C moved 2.2 to 2.7 GB/s from the page cache of this guest, in reads of 16 or 128 KiB alike, and 1.2 GB/s in reads of 2 KiB. The operators take 1.3 to 2 ns a row.
That is 0.17 s for the bytes and 0.15 s for the rows, or about 9 cycles a row. A disk of 1 GB/s would take 0.43 s.

## Reads

| Option | Outcome |
| --- | --- |
| One `pread` and checksum for each block that a filter or the output needs (chosen) | The block is still in the processor's cache when the kernel reads it. The buffer has the layout of the whole column, so the kernels are unchanged. |
| Larger reads into the process | Not built: 128 KiB were no faster than 16. A disk gets large requests from `readahead`, for the columns that the previous segment needed, 16 segments ahead. |
| `mmap` | Not built. A page fault stalls a Go processor, mapped pages count as resident, and the simulated disks could not test it. |
| Row numbers through the top-N, and a fetch at the end | Not built. The threshold already empties most blocks before the wide columns are requested. |
| Start a scan at the position of a running one | Not built. The scheduler prefers the request that has used the least time, so a later scan catches up and both go on together through the page cache. That reads the table plus the earlier scan's lead, as a rotation would. This is reasoning, not a measurement. |

A damaged block can now appear after rows have been delivered. Replacing only that block from the row store needs the keys of the delta, which may be damaged too.
So the request runs again, and reads each segment's blocks before it delivers any; it then passes any number of damaged files in one run.

Files were deleted 1 to 2 s after their segment was replaced, so a scan that had queued for longer read the row store, which lengthened the queue. Requests now retain the files.

**Encoding.** Huffman-coding each byte position of an integer saved 2 to 6 bits on the columns that dashboards read, and was half of their CPU time.
A block is now compressed only if that saves 12 bits a row, as for an ID that follows a time or a fee that follows an amount. The ledger's files grew from 29.3% to 33.5% of the
row store, which gives up the [target of 30%](segment-file-size.md) for 3% more disk in all. `minSavedBits = 0` gives the other design.

**The cache** used to admit any column in place of one that was idle for 30 s, so one large query emptied it for dashboards with a longer period.
A column now displaces only those that have been unused since its own previous read.

## Writes

With N rows in a segment and f versions between rebuilds, a version cost N / f rows. Memory allows f of about 250, whatever the store's size.

| Option | Outcome |
| --- | --- |
| Leave the logs of idle segments in Pebble | Not built. It helps only followers, whose first scan after a failover would decode millions of versions. |
| Append each overlay to the file as a small run | Not built. A scan would make 20 more reads for each segment. |
| One delta in columns, rewritten until it has D rows (chosen) | D / 2f + N / D rows a version: about 23 at D = 12% of N. The delta is a layer like the base, with the same reader, cache and file. |

The delta stores no positions in the base, because finding them would read the base's keys at each merge. Ordered scans and new bases compute them.
A new key is shown to be absent by the bounds of any integer key column in its block. Followers are no longer charged for an index that they have not built, which about doubles their f.

## Cached results

A layer never changes, so its results live in it and die with it. The key covers the plan without the scan's filter, the parameters and settings that the plan reads, the rows that are
visible, and each comparison that the block bounds do not prove for the whole layer.

- The first version refused a layer with any overridden row. One deletion then disabled it until a rebuild, which a quiet segment never gets. The overridden rows are now in the key.
- Recording at every run would slow queries whose parameters never repeat, and recording only at the second would make the first refresh as slow as the first run. The first run of a shape records, and later ones only for values that have been seen.
- A top-N is not cached: without the shared threshold, the first run would read the wide columns of every block.

On 30 partitions with 15.6 million rows, a refresh took 4.8 ms of CPU on all nodes, against 20 to 23 ms on the query threads alone for the first run (one busy machine). Of that, 1.2 ms were the partition that
the bound cuts, about 4 µs each of 290 layers, and the rest fixed. That partition alone is a thirtieth of the first run, so a twentieth needs partitions of many millions of rows.

## The first scan after a load

Building during the load would add an estimated 2 to 4 µs to the 6 that each replica of a row costs. The gateway instead scans one key of each region once its `COPY` statements have ended.
A scan that follows at once still reads the row store. Only a load that writes its segments itself can avoid that.
