# Speculative plans: lookups that no statistic can justify

## The problem

An evaluation for a payments ledger found reconciliation queries that took 50 to 2,000 times PostgreSQL's time: any join or subquery on
`metadata->>'reference'`, a join on `a = x OR a = upper(x)`, and the latest 20 rows of a join. Each scanned or joined the whole table.

The obvious plans are lookups, and each is a bet. A key or row costs about 5 µs in a lookup and 5 to 250 ns in a scan, so a lookup that
meets many matches loses by a factor of 100. Nothing tells how many there are: expressions have no statistics, adding some would change the
stored format, and whether the newest payments pass a filter on their customers is a correlation across tables. PostgreSQL makes that bet
for the top-N and takes 3 s where no row matches (`latest_none` below), against under 0.1 s for Tessel's hash join.

## Options

| Option | Why not |
| --- | --- |
| Assume 1 row in 10,000 for an indexed expression, as single-table plans do | An index on `created_at::date`, joined with a calendar, would read every row by key. Estimated, not built: 2 s instead of 10 ms. |
| Evaluate the expression on the column's sample | The sample has abbreviated values, which are no valid `jsonb`. It says nothing about a top-N. |
| Let each lookup join turn into a scan | It would scan once for each batch, and an aggregate above it could no longer run on the stores. |
| Stream an ordered scan into lookup joins | A page of an ordered scan is large, so it needs a limit anyway, and partitions have no order without one. |
| **Plan twice, and give the bet a budget** | Chosen |

A `Speculation` withholds the rows of the first plan, and runs the old plan instead once the lookups have used that plan's estimated cost. A wrong
bet then costs at most about twice the old time. It also runs the old plan after any value error, so the new shapes cannot raise an error that the old one does not.
Only the part of a query without volatile functions is planned twice, which leaves the defaults of an `INSERT ... SELECT` outside.

The new shapes all narrow an input to a superset, and leave every condition where it was:

- A **batched join** looks up the primary keys for a batch of left rows, once for each operand of an `OR`, unites them, reads the rows, and runs the unchanged join.
  That serves every kind of join, and conditions that the index lacks, at the price of a read that a covering index would not need.
- **Leading rows** are the first K of the table that the `ORDER BY` starts with, as an ordinary top-N with a parameter. The join order and methods then follow from the small estimate.
  If the join yields too few, K grows by the observed yield, at most twice. If later sort keys belong to other tables, the last group of peers is dropped, since it may be incomplete.
- **Alternative keys** give a join on an `OR` one hash table for each operand. This is no bet, so it is not speculative: without it, the fallback of such a join would be the nested loop.
  If a key fails for some row, that batch is joined as before, and the condition decides whether the error counts.

## What went wrong on the way

- Leading rows without an index (a top-N on the stores, then lookups) changed the plan of the ledger's largest transfers for a gain of at most 2 times. They were removed.
- `IN (SELECT ...)` still scanned: the grouped subquery counted as the unique side of the join, so each of its 2 rows matched half the table. The expression now counts as unique too.
- The generator found that the operands which a broadcast join precomputes hid a right column from the guards of the alternative keys. Such a join no longer precomputes.
- A `Retry` keeps a correlated subquery from becoming a join, so none is planned there.
- The first version read each batch of candidates as it came, so `LIKE 'REF%'` spent its whole budget on rows before it gave up: 305 ms instead of about 100. `Candidate Keys` now counts the index entries first.
- Every join on an equality passed the test for planning twice, which made the planning of TPC-H and TPC-DS 60% slower. Their 121 plans are the same as before, with the row counts of scale 1 and 100 and without statistics.
- An independent test found that the bound of twice the old time did not hold, and a new failure ([K1212](bugs/K1212.md)). The budget was a whole scan although the old plan stopped at its `LIMIT` (2 ms became 110 to 170),
  cheap expressions counted as `jsonb` (6 became 120 to 180), and each attempt of a `Retry` ran a window over another table again (46 became 200 to 330). All three now count. An abandoned attempt also read
  a page of index entries, and now stops at its budget ([K1266](bugs/K1266.md)). The figures below are from before these changes.

## Figures

Milliseconds, as the median and range of three runs. The ledger had 400,000 payments, 800,000 postings in 23 partitions and 100,000 accounts. PostgreSQL 15 had three cores, which
one meta node, three stores and a gateway then shared. The machine's load average was 200, and repeated sets differed by up to 2.5 times. Cached results were off.

| Query | PostgreSQL | Gateway of 0.5.0 | Now | Through |
| --- | --- | --- | --- | --- |
| Correlated subquery on the expression, 1 row | 0.6 | 257 | 2.6 (2.6 to 3.6) | Batched join |
| The same, 1,200 rows | 16 | 174 | 24 (20 to 26) | |
| Join with `unnest` of 2 values | 0.6 | 142 | 1.9 (1.7 to 2.1) | |
| `UPDATE ... FROM (VALUES ...)`, with its commit | 8.8 | 98 | 5.4 (5.2 to 5.7) | |
| `IN (SELECT ...)` of 2 rows | 0.7 | 215 | 8.9 (5.6 to 13) | |
| Join of 1,200 rows on `a = x OR a = upper(x)` | 25 | over 5,000 | 43 (39 to 75) | |
| Join of 133,000 rows on an `OR` | 613 | over 5,000 | 210 (172 to 300) | Alternative keys alone |
| `= 'REF...' OR id = 77` | 0.3 | 141 | 2.8 (2.3 to 4.9) | Candidate keys |
| `LIKE 'REF0001234%'` | 1.2 | 95 | 3.7 (3.7 to 3.8) | |
| The latest 20 of three tables | 2.8 | 74 | 7.8 (6.8 to 9.1) | Leading rows |
| The latest 20 of the partitioned table and its payments | 2.2 | 65 | 7.5 (4.4 to 8.1) | |
| A keyset page of 100 | 3.1 | 112 | 7.1 (7.0 to 7.6) | |
| The latest 20 where no row matches (`latest_none`) | 2,987 | 53 | 78 (67 to 133) | Abandoned |
| The oldest 20 with a status that only new rows have | 70 | 13 | 61 (51 to 82); its attempt took 7 | Abandoned |
| A join on an expression with 40 values | 122 | 131 | 85 (73 to 109) | |
| A join of 133,000 rows on the expression | 265 | 288 | 442 (320 to 624) | The same plan as before |

What remains above 5 times PostgreSQL's time:

- Queries that PostgreSQL answers in under 0.7 ms. Tessel makes 4 or 5 round trips in a row for them, of about 0.5 ms each here: the timestamp, the left rows, each index, and the rows.
- A correlated `ORDER BY ... LIMIT 1` with only an inequality still makes one round trip for each outer row: 181 ms for 265 rows, against 6.5. An `Apply` would have to run several rows at once.
- A join with `LIMIT` and no `ORDER BY` still builds its hash tables: 23 ms against 1.1.
