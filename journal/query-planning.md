# Query planning: one logical algebra, fixed passes, generic plans

## The problem

The planner has to accept what PostgreSQL accepts, give its answers, and keep work on the stores. A store scans and aggregates a row of a
column segment in about 5 ns. Sending that row to the gateway costs over 100 ns, and starting one more fragment about 0.5 ms. So a plan is
good if few rows and few round trips cross the network, and little else matters. At first the only statistic was a row count per table; see
[statistics](statistics.md) for the others.

## Structure

**Rewrite passes, not a memo.** A Cascades-style search needs statistics that could rank its alternatives. With row counts alone, it would
explore plans that it cannot tell apart. A fixed sequence (fold, push filters, decorrelate, order joins, lower) plans a point read in 18 µs and
the ledger's join in 100 µs on a loaded machine (`go test ./internal/sql/planner -bench Plan`). Parsing costs about as much.

**Columns have statement-wide IDs.** A reference to a column that no input produces is an outer column. Correlated subqueries, `LATERAL`,
uncorrelated subqueries and work tables are all that one idea, and lowering turns outer columns into parameters. Key ranges, which accept any
row-independent expression, then work inside subqueries without further code.

**Row comparisons are expanded.** `(a, b) > (x, y)` becomes `a > x OR (a = x AND b > y)`, and the rule for `OR` makes two key ranges of it. That is one
rule fewer than tuple bounds, and it is right for NULLs by construction. The cost is that the `OR` stays as a filter.

**The binder panics.** Nearly every line can fail with a SQL error. A typed panic, recovered at the package's entry points, keeps the rules readable.

**Parser guard.** Counting all operator tokens would reject a 5,000-row `INSERT`. The guard instead bounds the depth of the tree per bracket, and
restarts its count at commas, `AND`, `OR` and `WHEN`, which build flat lists. Set operations and joins nest across commas, `BETWEEN` has its
own `AND`, and `t.and` is a column: each of these would otherwise let a deep tree through. A text of at most 1,000 bytes is not scanned.

## Measured decisions

Figures are for 1 million transfers and 2 million entries on 3 stores with `GOMAXPROCS=6`, on a 32-core machine that other jobs loaded heavily.
They are medians of three runs, and differences under 2x are noise unless CPU time is given.

**Lookup join or broadcast.** The first cost model compared the number of keys with the size of the table. For `fees_by_category` it looked up the
merchants in `transfers` by key prefix, which sent 1.6 million rows to the gateway (880 ms at 2 million transfers). Charging each match as a
transferred row gives the broadcast join, at 5 ms.

**Aggregating below the join: not built.** The guess was that grouping `transfers` by merchant first and joining at the gateway beats sending
the merchants to every store. Written by hand in SQL, it took 22.9, 22.1 and 21.5 ms of cluster CPU per query against 15.0, 16.1 and 14.1 ms for the
broadcast. Grouping by 10,000 merchants costs more than probing a hash table. The broadcast grows with the store count and the groups do not, so
the result may reverse at hundreds of stores. That is not measured.

**Correlated subqueries.** Running the subquery once per row is general, but costs a round trip a row. There are three rewrites, chosen by estimated cost:

| Subquery | Rewrite | Per row | Rewritten | PostgreSQL 15 |
| --- | --- | --- | --- | --- |
| Aggregate, equalities only | Group the inner table, then left join | | 27 ms | 571 ms |
| Aggregate with a time range | Number the outer rows, join, group by the number | over 6,000 ms | 79 ms | 311 ms |
| `ORDER BY ... LIMIT 3` for 10,000 rows | Number the outer rows, join, filter on `row_number` | 5,639 ms | 169 ms | 156 ms |

The last two send every match to the gateway. For the ten richest accounts, the estimate of 30 entries each is wrong by orders of magnitude, so up to 100 outer rows
the subquery still runs per row. Costs were first compared before filters were pushed into the candidates, which hid that a constant
reaches the inner table through the join: 17 ms instead of 4.6 ms for one merchant.

**`WITH` was first always inlined.** That is wrong in a distributed engine even without volatile functions: two copies of `SELECT ... LIMIT 7` get
different rows, because stores answer in any order. The same holds for the copies that grouping sets make. Such inputs are now stored once.

**Three slow features.** `jsonb_build_object` over 1 million rows took 1,697 ms (PostgreSQL: 536). A JSON decoder without reflection gave 1,254 ms. Sorting the
members instead of parsing the output, together with using more workers for fragments that call functions row by row, gave 555 ms; those two
were not timed apart. A recursive query of 100,000 one-row steps spent 40% of its time compiling expressions. Interpreting a first batch of one row took
it from 625 to 377 ms. PostgreSQL takes 50 ms. The rest was building the step's operators and two batches for every step. A step that only filters and
projects is now built once, and the two batches are swapped: 286 to 410 ms became 22 to 68 ms on a loaded machine. A step with a join is still built each time, where the
join's own work dominates.

**Lateral functions.** `FROM transfers, jsonb_each_text(...)` ran as a general `Apply`, with a scope, a hash join and several batches for each left row, and did
not finish 1 million rows in 15 s. Inlining the function's projections and filters, and calling it in a loop over a batch, gives 445 to 812 ms (PostgreSQL: 1,084).

**Sliding sums** were aggregated anew for each row, which is quadratic for a velocity window over a busy merchant. An exact sum now adds the negations
of the rows that leave the frame. Floats cannot do that without drift, and `min` and `max` not at all; PostgreSQL recomputes those too.

**`corr` and `regr_*`** are functions of five exact sums, so they needed no new aggregate state and run on the stores. The identity
`cov = (var(x + y) - var(x - y)) / 4` would have reused the float variance, but loses all digits when the two variances differ widely.

**`to_number`** first imitated PostgreSQL on any input. The differential test showed that PostgreSQL reads `'<12>'` as 12, and `'12-'` as 12 or -12 depending on the
template. Input that does not match its template now raises 0A000.

## Each feature beside PostgreSQL

Milliseconds by `psql`, at a load average near 100. The queries are those of `internal/sql/sqltest/testdata/ledger_features.sql` with larger constants. The small input
is one merchant or account; `in_list` and `keyset_page` have only one size. PostgreSQL had 2 GB of shared buffers and otherwise its defaults, so at most 3 processes a query, against Tessel's
3 stores and a gateway. Tessel's floor of 2 ms is its round trips for the timestamp, the read barrier and the fragment.

| Query | Small: Tessel | PostgreSQL | Large: Tessel | PostgreSQL |
| --- | --- | --- | --- | --- |
| `in_list` | 3.3 | 2.6 | 3.5 | 3.5 |
| `keyset_page` | 3.1 | 0.6 | 2.6 | 0.5 |
| `time_buckets` | 2.6 | 0.6 | 28 | 523 |
| `time_zone_days` | 2.2 | 0.7 | 18 | 1,120 |
| `to_char` | 2.8 | 0.5 | 124 | 872 |
| `patterns` | 2.7 | 0.9 | 259 | 311 |
| `jsonb` | 2.6 | 0.5 | 401 | 588 |
| `large_join` | 3.8 | 0.9 | 36 | 371 |
| `fact_join` | 8.1 | 1.0 | 447 | 1,216 |
| `full_join` | 4.1 | 0.8 | 493 | 2,021 |
| `not_exists` | 8.7 | 17.7 | 37 | 260 |
| `not_in` | 5.2 | 9.5 | 19 | 105 |
| `correlated_aggregate` | 3.2 | 0.8 | 46 | 720 |
| `correlated_range` | 3.3 | 0.5 | 130 | 453 |
| `lateral_latest` | 3.2 | 1.0 | 201 | 185 |
| `cte_twice` | 2.7 | 0.6 | 17 | 365 |
| `except` | 3.7 | 1.1 | 175 | 2,180 |
| `distinct_on` | 3.5 | 0.5 | 270 | 932 |
| `running_balance` | 3.8 | 0.6 | 969 | 2,022 |
| `velocity_window` | 2.5 | 0.4 | 750 | 1,784 |
| `top_per_group` | 1.7 | 0.8 | 216 | 2,169 |
| `percentiles` | 2.1 | 0.6 | 106 | 1,039 |
| `stddev` | 3.0 | 0.4 | 28 | 213 |
| `rollup` | 5.2 | 0.6 | 11 | 784 |
| `gap_filling` | 2.4 | 1.1 | 55 | 782 |
| `string_agg` | 1.8 | 1.0 | 463 | 712 |
| `sort_all` | 1.7 | 1.0 | 236 | 629 |
| `recursive` | 1.1 | 0.8 | 297 | 53 |

## What the differential tests found

The generator compares with PostgreSQL while the row count estimates and the usable indexes are drawn at random for every statement, so a 14-row table
is planned as if it had 100 million rows, and every join method and rewrite runs on data with NULLs.

In Tessel it found the result type of `NULLIF` for mixed date types and for `varchar`. A later seed found that two columns of a subquery with the same source were one
grouping key in `ROLLUP`. Scripts found that an unused `WINDOW` clause was not validated.
Four differences in the first 100,000 queries were bugs of PostgreSQL 15, judging by the data and by its plans, and the generator now avoids both kinds:

- With `WHERE k = 3 GROUP BY ROLLUP (k)`, it takes the output column for a constant, and drops the NULL row under `DISTINCT` or misplaces it under `ORDER BY`.
- With a correlated condition on `rank()`, it uses a "Run Condition", and returns no rows when the subquery runs again.

`jsonb` was compared by its canonical text, so `10` sorted before `9` and `1.0` differed from `1`. A binary datum with PostgreSQL's order could not also
keep the scale that `1.0` prints with. So comparisons, sorts and groups use a derived key, and the few operators that cannot raise 0A000.

## Longer comparisons with PostgreSQL

With seed 74, 140,000 generated queries showed no difference, 40,000 of them on a cluster. PostgreSQL rejected 0.7%. Of SQLite's sqllogictest
(`select1` to `select3`, and the first file each of `random/aggregates` and `random/groupby`), all 23,593 records that PostgreSQL runs had its result.
