# K1055: Dumps do not restore

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** `pg_dump` writes a view before the primary key that it groups by, and a domain before the sequence of its default. `pg_restore --jobs` fails too.
- **Cause:** By reading: `pg_depend` has no rows for constraints, indexes, publications and the names in domains and checks.
- **Tried:** Nothing yet. Its rows should be compared with PostgreSQL's for each test schema.
- **Test:** `TestViewDependsOnThePrimaryKeyThatItGroupsBy` in `internal/integration/operations`, an expected failure.
