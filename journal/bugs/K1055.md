# K1055: Dumps do not restore

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** `pg_dump` wrote a view before the primary key that it groups by, and a domain before the sequence of its default. `pg_restore --jobs` failed too.
- **Cause:** `pg_depend` had no rows for constraints, indexes, partitions, schemas, publications and the names in domains and checks. `pg_rewrite` was empty, so `pg_dump` could not postpone a view's query.
- **Fix:** Both have those rows. The comparison with PostgreSQL's archive found two more faults. A postponed view is first created with its columns' types, which lacked their domains, so PostgreSQL refused its query.
  And a restored default read `nextval('public.s')` instead of `nextval('s')`, which is why `fc5e7afc` had removed a `bigserial` column from a test.
- **Limit:** The rows name whole relations, except for defaults and owned sequences. Domains are found by planning each view, if the catalog has a user's type.
- **Test:** `TestArchiveHasTheDependenciesOfPostgreSQLAndRestoresInParallel` and `TestPartitionsSurviveDumpsInBothDirections` in `internal/integration/protocol`
