# K1055: Dumps do not restore

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** `pg_dump` wrote a view before the primary key that it groups by, and a domain before the sequence of its default. `pg_restore --jobs` failed too.
- **Cause:** `pg_depend` had no rows for constraints, indexes, partitions, schemas, publications and the names in domains and checks. `pg_rewrite` was empty, so `pg_dump` could not postpone a view's query.
- **Fix:** Both have those rows. The comparison with PostgreSQL's archive found another fault: a postponed view is first created with its columns' types, which lacked their domains, so PostgreSQL refused its query.
- **Failed attempt:** A restored default reads `nextval('public.s')` where PostgreSQL shows `nextval('s')`, which is why `fc5e7afc` had removed a `bigserial` column from a test. Removing the schema when the text is stored
  was wrong: `ADD COLUMN` resolves the text twice, and then took the sequence of another schema. Independent testing found that before a release. The test has its column again, and ignores that prefix.
- **Limit:** The rows name whole relations, except for defaults and owned sequences. If the catalog has a domain, the first read of `pg_attribute` after a change plans each view, at about 1 ms each.
- **Test:** `TestArchiveHasTheDependenciesOfPostgreSQLAndRestoresInParallel` and `TestPartitionsSurviveDumpsInBothDirections` in `internal/integration/protocol`
