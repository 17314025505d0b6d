# A fallback for subqueries that fail on unneeded rows

## The problem

A correlated subquery becomes a join, which computes its expressions for all of its own rows. So
`(SELECT sum(value::int) FROM attributes a WHERE a.name = l.name)` failed for a text of a name that no outer row has ([K138](bugs/K138.md)).
PostgreSQL runs the subquery for each outer row, and succeeds. The join is hundreds of times faster, and must remain the usual plan.

## Options

| Option | Result |
| --- | --- |
| Run each fallible subquery for each row | Integer `+` is fallible, so nearly all would: about 1 ms for each distinct key in the test below, against 6 ms for the whole join |
| A second plan, while the first one's rows are withheld | An earlier attempt: large results failed with 53200 ([K234](bugs/K234.md)), and `nextval` ran twice |
| Errors that travel as values | Not tried: every operator, the exchange and the stores' protocol would need them |
| A second plan only before the first row | Chosen. A hash join reads its subquery before it returns a row, so nothing need be withheld. It lies below the volatile operators, like a speculation |

The second plan aggregates after the join if only the aggregate's arguments can fail, and otherwise runs the subquery for each row.
An uncorrelated `IN` under a guard runs only if the guard is true for some row.

## A true error runs the fallback too

The executor cannot tell a false error from a true one. With 100,000 outer rows, 200,000 inner ones and no index, on real processes beside other load
(the best of seven runs, or one run where it took seconds):

| Query | 0.5.2 | No bound | With the timeout |
| --- | --- | --- | --- |
| Three fallible subqueries without an error | 8, 25, 16 ms | 6, 19, 14 ms | 7, 23, 15 ms |
| A false error in the aggregate's argument | 22P02 | The result in 215 ms | The result in 229 ms |
| A false error in the subquery's condition | 22P02 in 4 ms | Canceled after 20 s | 22P02 in 10 s |
| A true error outside the subquery | 22012 in 17 ms | Canceled after 20 s | 22012 in 10 s |

Without a bound, a division by zero became quadratic work, during which an `UPDATE` keeps its locks.

**A bound on the estimated cost failed** in both directions. A new table of 14 rows has a large default estimate, so it got no fallback.
Two `generate_series` of 50,000 rows are estimated at 100, so they got one, which took 240 s.

**A timeout** needs no estimate: the first error stands if the fallback has no row after 10 s and ten times the first plan's duration.
It ends with the first row, because a slow client must not cause an error. The cost is that delay, and that the false error remains for such queries.

## Checks

A build that gave every decorrelated subquery a fallback, and ran only that, matched PostgreSQL in 7,535 executions of generated and scripted queries.
No query of the ledger gets a fallback, so their plans are unchanged. A query that has one is optimized twice.
