# Finding silent differences from PostgreSQL

A few wrong answers were reported for grouping sets, frames, subscripts and numerics. Three methods looked for the others, each against PostgreSQL 15.18 and a running cluster.

| Method | Found |
| --- | --- |
| 45 query files of PostgreSQL's regression suite, statement by statement | Repeated outputs in grouping sets, unpaired surrogates in `jsonb`, the variance of numerics with a huge scale, field names of whole rows, set-returning functions in `CASE` |
| About 400 statements written after reading the binder | The faults that applications would meet: `real_column IN (0.1, 0.2)`, `json_agg(x)` over `jsonb_array_elements(...) x`, `currval` in a batch of rows, volatile arguments of set-returning functions, `sum(x ORDER BY y)` |
| 13,000 generated numeric, frame, grouping set and JSON statements | A subquery repeated in `ROLLUP`; a power that took 2 s to report its overflow |

Reading the code found the most. The regression suite mostly tests what Tessel refuses: of its statements, 3,912 raise an error and 4,815 can be compared.
Of those, 40 still differ: 20 by the order of ties or of unordered rows, 11 that only PostgreSQL refuses, and 9 about the system catalogs.

Some differences are PostgreSQL 15's faults, and are not copied: it sorts two equal outputs of a grouping set as one, evaluates `random(), random()` once under
`ORDER BY 1`, and misplaces a nested negative index of `json`.

## A second check

A second check, by a model that had not written the first fixes, used a running cluster with two gateways, several regions and column segments.

| Method | Compared | Found |
| --- | --- | --- |
| Statements written after reading the DDL, session and binder code | About 900 | Most faults: a column forgot its domain; a rollback undid `setval`; an unused subquery dropped it and a skipped one ran it; `pg_temp` in `search_path`; the order of the actions in `ALTER TABLE`; a locking cursor returned rows that its transaction had changed; `currval` before `nextval` in `VALUES` |
| Each pair of 31 types in each operator and construct, and each function over coercible columns | 9,600 | The padding of `char(n)` in casts, `NULLIF` and arrays; three functions that compared `jsonb` elements as text |
| Typed random expressions in filters, joins, groups, frames, views, indexes and generated columns, also with binary parameters and results | 17,000 | One more case of `NULLIF` |
| Templates, zones, JSON, regular expressions and strings | 131,000 | Nothing but the history of `CET`, `WET` and similar names, which Debian's zone database keeps and release 2025c does not |
| The regression suite, on regions of 64 KiB with exchanges | 10,700 | `format_type`, `pg_size_pretty`, `current_schema`, the access mode after `RELEASE` |
| Random interleavings of two and three sessions, with and without DDL | 690 | No lost write. Reading the code beside them found that a write before a `LOCK` could commit after it unchecked. |
| A dump of a schema with every feature, in both directions | | `pg_dump` failed after `DROP COLUMN`, and lost the column list of a view |

The counts omit statements that fail. What still differs is the order of rows and of float additions, gaps in sequences, the text of stored expressions, columns of the
catalogs about storage, and five joins and subqueries that PostgreSQL 15.18 answers wrongly by the expected output of its own later tests or by inspection.

Date input was a single pass that accepted more than PostgreSQL. Listing the extra spellings did not converge, so it now cuts the text at PostgreSQL's token boundaries first.
Of 300,000 generated inputs that it accepted, PostgreSQL refused one, which was fixed, and gave no other value.

`setval` could have committed at once in a transaction of its own. Its caller's transaction would then conflict with that change of the catalog whenever it has DDL, also in each rerun.
So it stays a part of the transaction, and is committed separately only after a rollback.

A `LOCK` could fail every open writer of its table. That would fail payments during a report that only reads, so it does that only if its transaction has written rows.

## Digits of floats

`corr` and `regr_*` used exact numeric sums. That was independent of the row order, but cut a `real` to 6 digits and refused infinities. They now use
PostgreSQL's recurrence in floats, as the variances do. `sum` of `real` at first added in double precision, since rounding each addition stops a sum of ones at 16,777,216.
It now rounds as PostgreSQL does, because ten times 0.1 already differed. `width_bucket` and `date_part` also round in PostgreSQL's steps.

Go's `math` is less accurate than the C library: `acos(0.99999)` differed in four digits. The binary needs cgo for the parser anyway, so `expr/libm` calls the C library.
Three runs on a busy machine, in ns per value:

| Function | Go | C |
| --- | --- | --- |
| `ln`, one call for 1,024 values | 11 to 15 | 7 to 9 |
| `power`, one call per value | 53 to 79 | 46 to 73 |

A square stays a multiplication unless its rounding is close. Nodes with different C libraries can differ in the last digit.

## What the port of `4dbd9b3` did not take

The checks above ran on that commit. Its scripts are now among the tests, except for the lines that [the port](port.md) lists. Not taken, because the releases 0.2.x have a rule of their own:

- A `setval` that outlasts a rollback. It is a schema change, and a rollback undoes it ([sequences](sequences.md)).
- Its refusals of side effects, and its evaluation of session functions row by row. [The order of side effects](side-effect-order.md) has the rule.
- The refusal of a cursor's fetch after a change of a setting. A cursor keeps the settings of its declaration.
- A `LOCK` that fails only some writers. Writers now wait ([table locks](table-locks.md)).
- The refusal of set-returning functions in `CASE` and of `FETCH FIRST NULL ROWS WITH TIES`, and `regtype` as the type of `pg_typeof`. Programs for 0.2.x may rely on those.
