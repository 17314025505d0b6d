# Definitions stored as SQL text, and failed schema changes

Views, defaults and checks are stored as SQL text and bound again by each statement. That keeps syntax trees and plans out of the disk
format. PostgreSQL stores bound trees, and a comparison with scripts found where the text means less than the tree.

| Difference | Effect | Fix |
| --- | --- | --- |
| A name resolves anew | `ALTER TABLE u ADD id` took over the outer `id` in a view's subquery, and the view returned other rows. Only result columns were compared. | The view records the table columns that it uses, and a change of that set is refused. |
| A literal is read anew | `'2026-01-01'` as a timestamptz followed each reader's time zone, in views, defaults and checks. | Such literals are replaced by their values at the definition. |

Storing bound expressions would close the whole class, but would make the planner's structures a disk format. Qualifying every name in the
text would not cover `NATURAL JOIN` or `GROUP BY` aliases without a second deparser.

The same scripts found that `ALTER TABLE t DROP b, ADD CHECK (...)` failed and still dropped `b`. An [online build](online-indexes.md)
commits the definition first, and its failure removed only the constraint. Restoring the old descriptor was no option: rows written
meanwhile lack the dropped column. So added columns are removed with the constraint, and actions that cannot be undone are refused beside it.

The tests had compared each statement's SQLSTATE with PostgreSQL's, which was right in all these cases, but not the state afterwards.
After the fixes, 33,000 random writes, savepoints and schema changes on one session differed from PostgreSQL only in which of several
errors was reported, and in two misuses of `BEGIN ISOLATION LEVEL` inside a transaction.

## The client's text instead of the deparser's

libpg_query's deparser omits required parentheses: `(a OR b) IS NULL` came back as `a OR b IS NULL`. Of 1,089 pairs of 33 operator forms, 115 changed their tree.
None of the `SELECT`s of PostgreSQL's regression suite that we tried did, which is why comparisons of written queries had not shown it.

| Option | Result |
| --- | --- |
| Deparse, parse again, and refuse a different tree | Safe, but refuses valid definitions. Not built |
| Force parentheses through placeholders | Relies on the deparser having no other fault. Not built |
| Cut the text out of the statement (chosen) | `parser.Excerpter`. A node has a start but no end, so the excerpt grows by one token until it parses to the same tree |

Date literals are replaced in the text, under the same check. The cost is that `pg_get_viewdef` shows the client's spelling and comments. The definitions of 0.1.0
cannot be repaired, because their original text is gone; the changelog says which to recreate.
