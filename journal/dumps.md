# Schemas, types and dumps

> This entry describes the unreleased commit `4dbd9b3`, not the product.

- Stored SQL is text. Each name outside `public` is qualified when it is stored, so no session's `search_path` changes its meaning.
- A temporary table is an ordinary table in a schema of its session. That costs a catalog change for each one, and needs no second storage path.
- Index expressions and generated columns bind without a catalog. So the writer, the backfill and the optimizer derive the same expression from the
  table alone, and none can call a function of the session. Hidden stored columns were the alternative, but `CREATE INDEX` would then rewrite each row.
- An enum's value is the index of its label, and its type carries the labels. Sorting, keys and segments treat it as an integer, and stores need no
  catalog. The cost is that adding a label changes each table and prepared statement that has the type, which is not implemented.
- A domain is expanded into its columns. Rows obey the same constraints, and no value has to carry the domain through expressions.
- `pg_dump` omits the schema `tessel` because `pg_depend` makes it part of a built-in extension. It also needs PostgreSQL's object IDs for some catalogs.
