# Dumps and computed values

- Index expressions and generated columns bind without a catalog. So the writer, the backfill, the optimizer and the verification derive the same
  expression from the table alone, and none can call a function of the session. Hidden stored columns were the alternative, but `CREATE INDEX`
  would then rewrite each row.
- An update of a column that such an expression reads is never an increment, because the stores would not maintain the computed value.
- A verification sends the bound expressions to the stores, which have no parser.
- `pg_dump` omits the schema `tessel` because `pg_depend` makes it part of a built-in extension. It also needs PostgreSQL's object IDs for some catalogs.

## Not taken from the unreleased commit `4dbd9b3`

Enums, domains, `inet`, other orders of `DateStyle`, wider types in `ALTER COLUMN`, and `INCLUDE` in constraints. The time did not suffice to review them.
