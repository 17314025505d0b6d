# K1430: A drop or rename ignores the regclass literals of stored SQL

Status: fixed

- **Found by:** a tester, who took it for a race of `CREATE VIEW` with `DROP TABLE`. It needs none.
- **Symptom:** After `DROP TABLE q` or a rename, a view, default or check with `'q'::regclass` failed with 42P01. After a rotation it denoted the new `q`, so a default stored another table than in PostgreSQL. The same held for views and indexes, and for the sequences that a domain names.
- **Cause:** Stored SQL is text, and only the drop of a sequence searched it, in tables and views.
- **Fix:** Each drop searches for the names that it removes, and fails with 2BP01 or cascades. A rename rewrites the literals. Only the definitions whose text has the name are bound.
- **Rejected:** Refusing the rename. PostgreSQL allows it, and any role could then block a rotation with a temporary view. For that reason a partition policy ignores the literals too.
  A definition lock for the race is needless: the name is not checked at the definition, so both commits equal the order in which the drop comes first.
- **Remains:** `CASCADE` leaves a domain that names the relation, where PostgreSQL drops it with its columns: [K1514](K1514.md).
- **Test:** `relation_literals.sql` of `TestMatchesPostgres` in `internal/integration/protocol`.
