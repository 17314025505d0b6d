# SIMD in the operators

## Problem

With column segments, the scan cost 0.5 to 1 ns per row and the operators behind it 6 to 10. The guess had been 2.5 ns for a
small `GROUP BY`; each plain Go loop over a batch (merge codes, look up, add, count) cost 0.7 to 1.4 ns per row instead of 0.5.
With four groups, consecutive rows also update the same sum in memory and wait for each other.

## Changes

`go test ./internal/scan -run '^$' -bench Query`, ns per scanned row, one core of a shared AMD EPYC with AVX-512, 1,048,576 rows
with 1.5% in overlays. The changes landed together, and each query uses the subset named.

| Query | Before | After | Changes that it uses |
| --- | --- | --- | --- |
| `sum` and `count`, no groups | 2.2 | 1.0 | Sums in registers |
| 4 groups | 7.1 | 1.8 | Code cache; sums and counts in registers |
| 200 groups of two text keys, 4 aggregates, one with `FILTER` | 11.0 | 6.0 | Code cache; `FILTER` on codes |
| Join with 200 rows, then 24 groups | 10.0 | 5.4 | SIMD probe and gathers; code cache |

- **Sums in registers.** Up to 8 groups, each has a masked accumulator. The kernel also ORs the magnitudes, which proves afterwards
  that nothing overflowed; otherwise the batch is summed again by the checked loop.
- **Code cache.** While all key columns keep their dictionaries, the combination of codes indexes a table of group IDs. A batch
  with an unknown combination takes the general path and fills the table.
- **Gathers.** If 16 indexes lie within 32 elements, two loads and a permutation replace the gather instruction. That covers small
  dictionaries, sorted join keys and dense selections with one kernel.

## AVX2

The first version had no AVX2 array kernels, on the guess that servers without AVX-512 are rare. The first other machine that ran it
had none, and spent a third of its scan time in the Go loops. AVX2 now has selections, bounds, sums and counts of up to 4 groups,
look-ups in tables of up to 8 entries, and 32-bit lanes for packed values of up to 25 bits (filter: 1,560 to 4,200 M rows/s; unpack:
1,680 to 4,100). General gathers stay scalar. With `GODEBUG=cpu.avx512f=off`, the four queries above take 1.0, 1.7, 7.4 and 7.4 ns per row.

## Prefetching

The benchmarks above fit the level 3 cache. From main memory, unpacking ran at half the speed of filtering, because the processor's prefetcher stops at
each 4 KiB page. The packed kernels now prefetch 4 KiB ahead. `go test ./internal/kernel -run '^$' -bench Bandwidth`, GB/s on one core, 20 bits / 42 bits:

| | Filter | Unpack |
| --- | --- | --- |
| AVX-512, busy machine, two runs: none | 13 to 15 / 12 to 17 | 5.1 to 5.6 / 8.9 to 9.6 |
| 1 KiB ahead | 13 to 16 / 16 | 8.3 to 8.6 / 10 to 11 |
| 4 KiB ahead | 17 / 18 to 21 | 11 to 12 / 16 to 17 |
| AVX2, idle machine, median of three: none | 9.2 / 11.4 | 5.9 / 8.2 |
| 4 KiB ahead | 13.4 / 13.9 | 6.2 / 10.7 |

## Roofline of the scan queries

Bytes per row are computed from the widths of the packed columns. One core streams about 18 GB/s, at a nominal 2.6 GHz. "Measured" is all CPU of a query
on 3 stores with 5 million transfers and 2 million accounts, under 4,000 transfers/s, from `scripts/compare-duckdb` on a busy machine. It has an error of about 3 ms.

| Query | Bytes per row | Bound from memory, ns per row | Measured ms | ns; cycles per row | What the rest is |
| --- | --- | --- | --- | --- | --- |
| `total_balance` | 6.4 | 0.36 | 9.0 | 4.5; 12 | Below |
| `trial_balance` | 7.5 | 0.42 | 9.6 | 0.96; 2.5 | Group IDs, sums and counts of the selected half |
| `risk_by_channel` | 4.6 | 0.26 | 15.3 | 3.1; 8 | Four scalar updates of 200 groups per selected row |
| `largest_risky_transfers` | 2.4 | 0.13 | 13.0 | 2.6; 7 | Each worker fills its top 100 before the threshold prunes |
| `fees_by_category` | 8.2 | 0.46 | 18.7 | 3.7; 10 | The broadcast, the probe, and scalar sums of 48 groups |

The last column is inferred from the plans, not from profiles of this run. At this size, 2 to 3 ms of each query are fixed cost.

`total_balance` has a profile: 4,560 queries in 10 s under the same writes took 4.2 ms each, or 2.1 ns per row. DuckDB takes 8.8 ms on that machine.

| Part | ms per query |
| --- | --- |
| Unpack three columns | 0.70 |
| Read the rows under committed increment locks from Pebble | 0.56 |
| Group IDs | 0.50 |
| Sums and counts | 0.41 |
| Overlays | 0.37 |
| Subtraction (9% of the workers' time with AVX2; 26% as a scalar loop) | 0.25 |
| Requests, barriers, outcomes, planning and allocation | 1.4 |

No part of the scan exceeds a sixth. The script's higher figure is not explained; its error and the queries' effect on the writes may account for it.
