# Measuring a query's CPU time beside writes

## Problem

The comparison with DuckDB counts all CPU time of all nodes while transfers run. At 10,000 transfers/s, those take 16 cores and a query takes 10 to 100 ms.
The script ran the query on about a quarter of the cores, and subtracted what the writes alone had used just before and after.

That gave a geometric mean of 5.1 to 6.4 on the ledger, in three runs. It was wrong. The sign was a billing query over 4 million rows that came out at 0.2 ms.
**Writes cost less on a busier machine**: they form larger batches, and fewer threads spin or wake. The subtraction credits that saving to the query.

## Options

CPU ms per query on the ledger. The first and last columns are from one cluster, and the middle one from another with 10% more rows. Other jobs shared the machine.

| Query | Subtraction, three runs | The query threads alone, under writes | All nodes, after the writes |
| --- | --- | --- | --- |
| `total_balance` | 11.0, 0.7, 0.4 | 3.8 | 8.9 |
| `trial_balance` | 70, 34, 46 | 72 | 101 |
| `risk_by_channel` | 13, 28, 31 | 70 | 99 |
| `largest_risky_transfers` | 10, 37, 20 | 49 | 71 |
| `fees_by_category` | 56, 47, 13 | 75 | 115 |
| `card_velocity` | 782, 621, 452 | 1,238 | 1,355 |
| `full_reconciliation` | 191, 72, 132 | 266 | 456 |

- The subtraction is below what the query threads alone use, so it cannot be right.
- The query threads omit the gateway, the network, barriers and the first millisecond of a small request. Their time was the same with and without writes, within 25%,
  for all but `total_balance` (3.8 against 2.3 ms). So the overlays, which remain when the writes stop, are what the writes cost a scan.
- Profile labels would attribute goroutines, but not the shared transport or the garbage collector. That was not built.

The script now takes the higher of the first and the last column. The last omits the outcome look-ups of live locks and the indexing of the newest versions.
Ratios in the other journal files come from the subtraction alone, at lower write rates, and may be too high.

## Roofline

[The bytes per row](simd-operators.md#roofline-of-the-scan-queries) of the five scans, at 18 GB/s for one core, give the bounds in [the record of 0.1.0](figures-of-0.1.0.md#scans-against-duckdb).
The heavy queries also count hash probes, at the 2 ns of [a table that fits the cache](large-aggregates.md#problem). These are estimates.

| Query | Scan | Exchange | Probes | Bound |
| --- | --- | --- | --- | --- |
| `card_velocity` | 20 million rows of 8 bytes: 9 ms | 10 million rows of 16 bytes, four passes: 36 ms | Two for each of those: 40 ms | 85 ms |
| `full_reconciliation` | 42 million rows of 4 bytes: 9 ms | 4 million rows of 16 bytes, four passes: 14 ms | Three for each account: 12 ms | 35 ms |

## The ten queries that were slower than DuckDB

Seven `billing` and three `orders` queries had ratios from 0.23 to 0.9. All figures below are from a machine with a load average of 80 to 140 on 32 cores.

### Changes

CPU ms on all nodes. "Alternating" is the range of three rounds on two clusters without writes, after the changes of that row. "Script" is one run of
`scripts/compare-duckdb` for each version, at the same time on the same 8 cores. Changes within one row were not timed apart.

| Query | What the profile showed | Change | Alternating: old; new | Script: old; new | DuckDB in those two runs |
| --- | --- | --- | --- | --- | --- |
| `total_quantiles` | Each call copied the values into a doubling vector, and gathered them again | One set of chunks for all calls; a sampled pivot; one hash per dictionary entry in the exchange | 98 to 121; 61 to 68 | 102; 57 | 54; 48 |
| `wide_product` | The row interpreter, and an allocation per product | A kernel for 128-bit `+`, `-` and `*`; a sum that splits a batch into words | 223 to 273; 89 to 108 | 220; 96 | 170; 173 |
| `wide_sum_by_status` | Nested comparison calls for `max` | The same words decide most comparisons | 92 to 95; 63 to 80 | 86; 62 | 86; 128 |
| `latest_per_tenant` | A sort of 2 million rows, to keep 93,000 | The rank limit | 523 to 568; 274 to 297 | 573; 314 | 547; 483 |
| `open_with_refunds` | Each store hashed 240,000 keys to filter about 200,000 rows | No large key filter for a left input of similar size | 76 to 87; 29 to 30 | 78; 26 | 67; 93 |
| `idle_tenants` | A left join listed matches that the filter dropped | An anti join, which builds no row lists | 48 to 55; 28 to 31 | 42; 21 | 20; 28 |
| `year_extremes` | 2,000 dates collided in the call memo; a scalar loop for `min` and `max` | A direct window in the memo, equal results with one code, a SIMD pass for candidates | 27 to 36; 15 to 20 | 18; 12 | 16; 22 |
| `country_revenue` | Each store flattened and re-encoded a dictionary, and rebuilt its index as the key range grew | The join keeps the codes and reserves the range | 74 to 134; 56 to 67 | 83; 110 | 55; 71 |
| `active_tenants` | NULL flags without a NULL; growth and probes of the hash tables | A gather drops unused flags | 153 to 204; 137 to 154 | 174; 154 | 77; 128 |
| `top_addresses` | Hashes and copies of short strings, no single hot spot | Two word loads for 8 to 16 bytes; no search for runs if 64 rows have none | 308 to 397; 272 to 339 | 394; 379 | 229; 328 |

**The last three gains are within the noise.** A second run of the script gave 91; 82 for `country_revenue`, 142; 126 for `active_tenants` (204 in one of its three passes),
and 116; 57 for `total_quantiles`.

| Geometric mean (queries below 1) | `billing`, old | `billing`, new | `orders`, old | `orders`, new |
| --- | --- | --- | --- | --- |
| With each run's own DuckDB time | 1.82 (10) | 2.30 (4) | 1.83 (6) | 2.08 (0) |
| With the lower DuckDB time of the two | 1.75 (10) | 1.96 (8) | 1.73 (7) | 1.84 (3) |

The first row overstates the gain, because DuckDB happened to be slower in the runs of the new version. The docs have the second. The old code had given 1.9 and 2.6 on
an earlier day, so the lower figure for `orders` comes from the conditions and not from a change.

The 20 queries of `ledger` and `joins`, on a million transfers, returned the same answers in both versions. Only `join_chain` was slower in every round (189 to 241; 232 to 253).
The two clusters had chosen different join orders. No estimate was changed, so the sampled statistics are the likely cause.

### Wrong turns

- The first timings after a restart showed no gain for percentiles, and twice the time for queries whose code had hardly changed. Compactions, version collection and probably the first touch
  of the heap count as CPU time of the nodes. Only alternating rounds on two settled clusters could be compared.
- Dropping rows on the stores that already have enough predecessors was rejected on paper: with `ORDER BY time DESC` over rows in time order, every row is the best so far.

### What is left

- A rank limit still exchanges every row. A blocking partial top-N per key on the stores would send fewer.
- Percentiles still exchange every row, and one group is one task.
- A wide numeric is a 32-byte datum that points to its magnitude. Decoding those is 29 to 44% of the two wide queries. A 128-bit encoding in segments and vectors would remove most of that.
- Every store builds the whole table of a broadcast join, which DuckDB does once.
