# Aggregates with millions of groups

## Problem

`card_velocity` has 2 million scattered groups and about as many distinct pairs as rows. `full_reconciliation` has 2 million
groups that are clustered by primary key. DuckDB needs 380 and 34 ns per row on one thread. The first operators needed 390 and 33
before any scan or network: `BenchmarkScatteredGroups/groups=2000000/distinct=true` and `BenchmarkClusteredGroups`, CPU time on 12 cores.

The estimate had been 36 and 3. It assumed that memory is cheap. On this virtual machine a random read costs 2 ns within 4 MB and
13 ns within 16 MB, and the first touch of new memory costs 0.7 ms per MB. A third of the profile was rebuilding hash indexes.

## First design

Each worker had a hash table that it flushed at 131,072 groups. The gateway decoded every partial row, hashed it, and encoded it
again into one of 128 partitions. Slots had 16 bytes, and each growth of a key's range rebuilt the index.

## Changes

Each row removes one change from the final design. Three alternating runs at a load average of 40, CPU ns per row.

| Variant | Scattered with DISTINCT | Clustered with join |
| --- | --- | --- |
| All changes | 127, 136, 138 | 10.4, 11.3, 11.6 |
| Workers always use their hash table | 198, 169, 187 | 20.5, 18.5, 19.9 |
| The gateway partitions, not the workers | 171, 135, 173 | 14.8, 15.9, 15.2 |
| 32 partitions, not 256 | 207, 206, 207 | 16.7, 14.3, 13.9 |
| No prefetch pass over a large index | 137, 154, 145 | 16.5, 11.4, 13.1 |
| No spare bits in the packed key | 129, 138, 140 | 11.5, 12.4, 12.6 |
| One multiplication in the hash, not two | 130, 104, 128 | 11.2, 10.6, 11.4 |

- **Bypass.** A table pays only if keys recur. Without recurrence, a worker outputs one row per run of equal keys, which serves
  scattered and clustered keys alike. Deciding from the first batch was rejected: keys that cycle with a period of 10,000 look unique
  there, and the result would be 100 times larger. A table of 1/64 of the keys, chosen by hash, sees any period and switches back.
- **One-word slots**, with the packed key as the tag, halved the index. This was not measured alone.
- **Blocks of 256 neighboring integer keys per partition** keep a later join's memory accesses local: 12.6 to 12.4 alone, which is
  within the noise. Finding runs in one pass, not two: 12.4 to 11.3.

## What failed

- **Huge pages.** `MADV_HUGEPAGE` left random reads at 12.6 against 12.9 ns for 16 MB, and made the first touch six times slower.
- **Blaming the hash function.** 10,000 groups with 18 million distinct pairs took 6.3 s, and Fibonacci hashing of two-field keys was the
  suspect. The table shows no gain from the second multiplication; it stays as protection against strided keys. That case had run most
  of its rows through one table under a mutex, and takes 0.17 s now that the workers partition all rows.
- **Extending a key range on the side that overflowed.** Uniform keys overflow each side in turn by a few values, and each overflow
  added a bit, until a dense key lost its direct index. Ranges are now centered.
- **Broadcasting the aggregate of `full_reconciliation`.** The planner estimated 150,000 groups where there were 780,000, so every store
  built the same table: 408 ms of CPU on 3 stores, against 274 for a join at the gateway (one run each), and the gap grows with the store count.
  An aggregate joined with a unique key is now assumed to have a group for each value.

## Other costs that a profile showed

2 million transfers on 3 stores, CPU ms per query, one run each on a loaded machine.

| Query | Before | After | Change |
| --- | --- | --- | --- |
| `GROUP BY` a numeric | 654 | 221 | A fixed-point value is its own key word |
| `min` and `max` of numeric and text | 186 | 77 | One row per group and batch reaches the generic comparison |
| Top 3 of 1.9 million averages | 3,780 | 862 | Together: 128-bit division, comparison by approximation, a top-N threshold after 256 rows |
| Running sum over 4 million rows | 3,110 | 1,315 | Frames call the accumulator, not a whole aggregate table |
