# Dumps and computed values

- Index expressions and generated columns bind without a catalog. So the writer, the backfill, the optimizer and the verification derive the same
  expression from the table alone, and none can call a function of the session. Hidden stored columns were the alternative, but `CREATE INDEX`
  would then rewrite each row.
- An update of a column that such an expression reads is never an increment, because the stores would not maintain the computed value.
- A verification sends the bound expressions to the stores, which have no parser.
- `pg_dump` omits the schema `tessel` because `pg_depend` makes it part of a built-in extension. It also needs PostgreSQL's object IDs for some catalogs.

- `pg_dump --jobs` needs an exported snapshot. A timestamp is one already, so the import is `tessel.read_timestamp`. `pg_restore --clean` drops each primary key before its table,
  which is a [rewrite](column-types.md). `pg_dumpall` reads passwords from `pg_authid`, which was left out so that no query shows a verifier.

Sessions whose search paths give one statement different tables still share one cached plan, and replace each other's.
