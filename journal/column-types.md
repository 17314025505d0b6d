# Enums, domains, date orders and changes of type

Schemas that come from PostgreSQL have enums and domains, and their migrations change column types. `4dbd9b3` had a first version of each. This is what differs from it.

| Subject | In `4dbd9b3` | Now | Why |
| --- | --- | --- | --- |
| A new label | Refused | `ADD VALUE` replaces the type in every definition. A label in the middle rewrites the tables | A status column gains labels in most schemas |
| A parameter of an enum | Had the enum's type | Is text, which the plan casts (`KindEnumLabel`) | A pool's prepared statements would refuse a new label until they reconnect |
| A column of a domain | Copied the default and checks into the table, with three flags to hide them again | Holds the domain, whose checks the binder adds | No flags, no renaming of `VALUE`, no collisions of constraint names |
| A cast to a domain | Only of a literal | Of any value, through the internal function `require` | |
| The domain of an expression | Lost in `UNION`, and kept by a cast to the base type | Follows `UNION`, `VALUES`, `CASE`, `COALESCE`, grouping and subqueries | `CREATE TABLE AS` lost the constraints silently |
| `ALTER COLUMN TYPE` | Only to a wider type | Any type, with `USING` | |

Storing an enum's label as text would make every new label free. It would also make sorting, keys and range conditions depend on a table of labels at each comparison, so the position stays.
Putting the domain into `types.Type` would have tracked it everywhere, but hundreds of comparisons of types would have had to ignore it.

## The rewrite

A rewrite is `TRUNCATE` and `INSERT ... SELECT` from the previous definition, planned like a copy from a named snapshot. The writer enforces the constraints, fills the indexes and stages a large table, so it needed about 130 lines.
It also gives volatile defaults, added `serial` and generated columns, and the removal of a declared primary key. An online rewrite, with writers maintaining both copies, was not built: PostgreSQL blocks readers too.

The first version lost the rows that were committed between a `REPEATABLE READ` snapshot and the lock. It advanced the statement's timestamp of a frozen view, but a query reads at the view's first one.
`TestRewriteKeepsTheWritesThatPrecedeItsLock` found that before it landed.

## Date orders

Sessions share plans, so a literal that another order reads differently stays a cast. One that is invalid in some order is evaluated before the query, because no row may reach it.
SQL that earlier releases have stored is always read month first.
