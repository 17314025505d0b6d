# Joins that nobody tuned for

TPC-H's queries ran on generated data with the specification's distributions at scale 1, on 3 stores and a gateway that shared 3 cores with
other work. DuckDB 1.5.1 had 3 threads. Each time is the minimum of 5 runs.

| Step | Geometric mean of DuckDB's time over Tessel's | Examples, in ms |
|---|---|---|
| Start | 0.55 | Q21 1,896, Q18 321, Q17 276, Q5 188 |
| Keys of a join flow to scans and aggregates on its other side; bitmap index | 0.85 | Q18 118, Q17 20 |
| Join order by dynamic programming, with semi joins placed by cost; better estimates; dependent group keys | 1.47 | Q21 256, Q5 43 |
| Nested `EXISTS` and `LATERAL` are decorrelated; DuckDB now timed between Tessel's runs | 1.98 | |
| Blocks are skipped by key ranges; late stages use more stores | 2.09 | The slowest, Q22, takes 1.05 times DuckDB's time |

- A key filter below an aggregate must be exact. With an approximate one, a group can lose some of its rows and still be computed, and an
  expression over its partial sum can raise an error that the query does not have.
- A bitmap for each hash partition cost 12% of Q21, because each spans the whole key range. Only broadcast tables get one.

## The standard suites

`scripts/compare-tpc` takes the rows and the queries from DuckDB's own generators, and compares every answer. DuckDB 1.5.6 and a cluster of 3 stores shared 3 cores of a busy machine, at scale 1.
TPC-H had a mean of 2.63, and no query slower than DuckDB. After the changes below, scale 10 had means of 2.48 and 2.23 on one store with 10 cores, and no slower query either; three replicas did not fit on the disk.
TPC-DS, which nothing had been tuned for, had 99 right answers and a mean of 1.26, with 18 queries over 1.5 times DuckDB's time.

| Cause | Change | Queries, in ms |
| --- | --- | --- |
| Facts use 1,800 of the calendar's 73,000 days, so a year counted as 0.5% of them instead of 20%. Plans then looked up 290,000 rows by key. | The selected keys count as referenced | Q26 1,844 to 18, Q61 220 to 20, Q29 177 to 29 |
| `ROLLUP` ran its joins once for each level | The finest groups are stored once | Q22 1,427 to 111. With the first change: Q18 996 to 96, Q27 1,026 to 65. |
| A shared `WITH` query had the estimate of its unoptimized cross join, and no filter of its readers | It is optimized first, and gets the disjunction of their filters | Q39 917 to 190, Q11 2,139 to 941, Q4 4,053 to 1,830 |
| Seven strings of a customer were hashed for each sale | Group by the join key first. Stored rows are also read in parallel. | Q11 941 to 269, Q4 1,830 to 1,245 |
| Sums of several scales were sorted by comparison | They are aligned to integers | Q67 2,255 to 1,249 |

Each figure is the faster of two runs, and varies by a third between such pairs. Two runs of the whole suite then had means of 2.07 and 2.00, with 5 and 6 queries over 1.5 times DuckDB's time.

- Storing the finest groups made Q67 slower, from 1,087 to 2,777 ms: it has 342,000 of them, and its sums were then sorted on one core.
- Q4 and Q39 remain about 3 times slower. They divide and take roots of exact numerics, where DuckDB uses floats. Division takes 20% of Q39's profile and the standard deviation 14%.
  A table of powers of ten and a better start for the root gained nothing measurable.
- Q72 looks up 60,000 keys in 22 sequential batches. A lookup join that turns into a scan once it has seen many keys would bound the cost of any underestimate. It was not built.

## On the fixed code

The figures above are from before the fixes of 0.2.0 to 0.2.2, and were not measured again. Those fixes made promises that the new passes broke, so each got a limit:

| Pass | What it broke | Limit |
| --- | --- | --- |
| Left, semi and anti joins are reordered | A subquery's `value::int` ran for rows that a join removes | They keep their position if any condition of the joins can fail |
| The filters of readers move into a stored `WITH` item; implied filters of an `OR` | The same, through a computed column | Not for columns that can fail |
| Nested subqueries become joins | The guards of [K138](bugs/K138.md) | Not with a guard, or if the subquery can fail |
| Stored rows are read in parallel | Two references saw different orders, as in [K253](bugs/K253.md) | Not if two operators depend on the order |
| Dependent keys become `group_value` | [K190](bugs/K190.md) counts an unknown aggregate as varying, so lost stages would have failed with 08006 | It varies as a grouping key does |
| Key filters make hash joins cheaper than lookups | An ordered join ran out of memory | [Every join spills](bugs/K380.md), and a filter that does not fit is left out |

Partial and expression indexes, which shared files with this work, are not part of it.
