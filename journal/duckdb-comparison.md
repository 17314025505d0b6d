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

[The bytes per row](simd-operators.md#roofline-of-the-scan-queries) of the five scans, at 18 GB/s for one core, give the bounds in [Performance](../docs/performance.md#scans-against-duckdb).
The heavy queries also count hash probes, at the 2 ns of [a table that fits the cache](large-aggregates.md#problem). These are estimates.

| Query | Scan | Exchange | Probes | Bound |
| --- | --- | --- | --- | --- |
| `card_velocity` | 20 million rows of 8 bytes: 9 ms | 10 million rows of 16 bytes, four passes: 36 ms | Two for each of those: 40 ms | 85 ms |
| `full_reconciliation` | 42 million rows of 4 bytes: 9 ms | 4 million rows of 16 bytes, four passes: 14 ms | Three for each account: 12 ms | 35 ms |
