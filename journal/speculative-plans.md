# Speculative plans: lookups that no statistic can justify

## The problem

An evaluation for a payments ledger found reconciliation queries that took 50 to 2,000 times PostgreSQL's time: any join or subquery on
`metadata->>'reference'`, a join on `a = x OR a = upper(x)`, and the latest 20 rows of a join. Each scanned or joined the whole table.

The obvious plans are lookups, and each is a bet. A key or row costs about 5 µs in a lookup and 5 to 250 ns in a scan, so a lookup that
meets many matches loses by a factor of 100. Nothing tells how many there are: expressions have no statistics, adding some would change the
stored format, and whether the newest payments pass a filter on their customers is a correlation across tables. PostgreSQL makes that bet
for the top-N and takes 2.4 s where no row matches (`latest_none` below), against 87 ms for Tessel's hash join.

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
