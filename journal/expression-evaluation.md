# Expression evaluation

## Problem

One expression language has two very different users. Scans need a few nanoseconds per row. Point writes evaluate a tree once,
100,000 times a second, and cannot pay for compilation. About 390 overloads must give PostgreSQL's results on both paths.

## Decision

- Each function has one scalar definition. The row path calls it directly, and the compiler lifts it to vectors.
- A hot function also has a kernel that may decline a batch. The scalar definition then recomputes the batch. Kernels therefore
  build no errors, accumulate overflow without branches, and may compute on the arbitrary values under NULLs.
- Guards (CASE, AND, OR, COALESCE) pass row subsets down, and a column reference gathers them. Kernels see only dense vectors.
- A subtree of one column runs once per dictionary, but only after as many rows as the dictionary has entries. If an entry raises
  an error, the subtree runs per row, because no selected row may use that entry.
- `Datum` is 32 bytes and comparable. `Numeric` is an int64 coefficient that falls back to math/big. apd serves only exp, ln and power,
  because PostgreSQL defines results by scale and apd by precision.
- `char(n)` is stored trimmed and `jsonb` as canonical text, so comparison, hashing and key encoding need no type. The price is in
  `docs/sql-types.md`: padding is lost in some expressions, and jsonb compares as text.

## Measurements

`go test ./internal/expr -run xx -bench Evaluation`, one core of a shared AMD EPYC, 4,096 rows, single short runs (noise about 30%).
Nanoseconds per row. Each row of the table is one change, measured alone.

| Expression | First version | Now | Change |
| --- | --- | --- | --- |
| `floor(extract(epoch FROM t) / 300) * 300` | 1,555 | 10 | Fused `floor(a / b)` into an integer division |
| `fee / 3` | 1,527 | 175 | 128-bit division instead of math/big (20 allocations) |
| `date_trunc('month', t)` | 141 | 3.8 | Result remembered per local date; the rows of this batch span one day |
| `round(fee, 2)` | 79 | 10 | Kernel |
| `a - b` on bigint | 1.9 | 1.8 | |
| `a >= 500`, selecting rows | 3.1 | 3.0 | |
| `status = 'disputed'` on a dictionary | 1.9 | 1.8 | |
| `date_trunc('hour', t)` | 2.9 | 2.4 | |
| `CASE WHEN a >= 500 THEN a ELSE 0 END` | 8 | 10 | |
| `CASE WHEN a >= 500 THEN fee ELSE 0 END` | 43 | 42 | |

The row path costs 60 to 100 ns per call and does not allocate for arithmetic and comparisons.

## Wrong guesses and open points

- I expected fixed point to cover numeric division. PostgreSQL's quotients have 16 to 20 digits and a scale that depends on the
  values, so they neither fit in 64 bits nor share a scale. The usual dashboard bucket was 150 times slower than it is now.
  The fusion is exact while the scaled dividend is below 10^16: the rounding error is then smaller than the distance to an integer.
- The first time zone kernel required one offset for the whole batch. A table that is ordered by account has a year of timestamps
  in every batch, so it would always have declined in a zone with daylight saving. It now caches the periods of the zone.
- `THEN fee ELSE 0` mixes the scales 4 and 0, and the scale is visible in the output, so the vector leaves fixed point.
  A separate display scale per row would fix that. Under `sum` only the greatest scale matters.
- The integer kernels are several times slower than a vectorizing compiler's loops. Booleans take 8 bytes, and one loop serves
  constant and flat operands through an index mask. Fusing comparison and selection is the next step if profiles show them.

## What the tests found

The differential test draws arguments for every registered overload, so a new function is covered without a new test. It found:

- Go's `math.Log` on amd64 is wrong for subnormal numbers (`ln(1e-308)` gave -708.7 instead of -709.2), and so is `math.Pow`.
- `make_timestamptz(..., '+03:00')` reads the offset as ISO 8601, while `AT TIME ZONE '+03:00'` reads it as POSIX.
- jsonb treats a scalar as an array of one element for `-> 0`.

Mutated inputs found a panic on `1 2 3 Jan 4`. Random trees found that the two paths disagreed on whether a NULL conjunct in a
CASE condition guards the next one. It now does on both.
