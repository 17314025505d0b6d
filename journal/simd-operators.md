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
