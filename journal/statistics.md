# Column statistics

## Problem

With row counts alone, every filter selected a third of the rows and every column had 50 or n^0.8 values. An index on a column with
four values was used although each row by key costs as much as 500 scanned ones, and a range never used an index that lacked a column.

## Sampling

A store cannot seek to a random row, and a table may have 30,000 regions.

| Option | Why not, or its cost |
| --- | --- |
| Sketches (HyperLogLog, quantiles) in a full scan | Exact distinct counts, but the cost grows with the table. Rejected on paper. |
| Sketches kept in column segments | Only tables that are scanned have segments, and the statistics matter most for those that are read by index. Rejected on paper. |
| Random rows of a few whole regions | 16 regions of 96 MiB are 7 CPU seconds on the row store, for 16 positions in key order. Rejected on paper. |
| `random() < p` on the stores | 0.85 s for 1 million rows of 13 columns, as much as the scan. Chosen up to 128 MiB. |
| The first rows of up to 128 regions, and the last rows of the table | 0.31 s and 0.18 s for 4 and 8 million rows in 8 regions each. Chosen above. |

The times are single runs on a loaded machine. Samples bypass segments, or the refresh would build segments for every table and column.

Adjacent rows break the usual estimator of distinct counts, which extrapolates from the values that were seen once. In `entries`, each account has 20
adjacent rows, so no value is seen once and the estimate would be the sample's own count. So a value counts once for each block. For the first key column the
rate of changes between adjacent rows is a direct estimate.

| Column | True | Uniform sample | PostgreSQL 15 | True, larger ledger | Blocks |
| --- | --- | --- | --- | --- | --- |
| `transfers.merchant_id` (key, skewed) | 10,000 | 7,060 | 6,105 | 10,000 | 9,797 |
| `transfers.debit_account_id` | 188,768 | 159,308 | 159,194 | 389,978 | 390,922 |
| `transfers.amount` (long tail) | 49,285 | 17,139 | 15,052 | 76,639 | 16,228 |
| `entries.account_id` (key, skewed) | 198,768 | 55,305 | 38,535 | 399,978 | 252,262 |

Blocks are worse for frequencies that follow the key: with 9 blocks they found no common merchant, and gave the main currency 41% where the uniform sample gave 30%.

## Storage

Statistics are not part of the catalog's version. A refresh would otherwise conflict with DDL, and send every gateway through the
slow path of the [catalog cache](catalog-cache.md). Gateways poll a header of two timestamps, in one batched read for all tables, and one claims a
table by writing its header. Sampling on each gateway would need no storage, but 100 gateways would scan 100 times and plan differently.

## Effect, and a wrong guess

No plan of the ledger's own queries changed: they use key ranges and parameters. Of 28 feature queries one changed, from a hash join to a lookup.

The first cost model charged a scan a fixed 5,000 and an index 500 a row. On a table with under 10 rows, any index was then cheaper than the table, even one
that no condition used. The simulation found it after a `TRUNCATE`, because its index check also verifies the plan. An index must now narrow or order the scan.

## Region sizes after a split

The refresh depends on region sizes. A split measures its parts and is applied later, and rows that arrived in between counted toward the first part for good.

| Version | `TestStatisticsAreRefreshedAutomatically` | `TestRegionsSplitBySizeAndTableAndSpread` |
| --- | --- | --- |
| A split between tables waits for large writes | | 32 of 60 runs failed: the split by size then met the same race |
| Instead, the growth counts toward the last part | 4 of 381 failed: chunks are resolved concurrently, not in key order | 0 of 8 |
| Both | 0 of 412 | 0 of 200 |

Sizes remain approximate: a split by size during a large write can still count rows toward a neighbor.
