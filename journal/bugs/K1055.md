# K1055: Dumps do not restore

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** `pg_dump` wrote a view before the primary key that it groups by, and a domain before the sequence of its default. `pg_restore --jobs` failed too.
- **Cause:** `pg_depend` had no rows for constraints, indexes, partitions, schemas, publications and the names in domains and checks. `pg_rewrite` was empty, so `pg_dump` could not postpone a view's query.
- **Fix:** Both have those rows. The comparison with PostgreSQL's archive found another fault: a postponed view is first created with its columns' types, which lacked their domains, so PostgreSQL refused its query.
- **Failed attempt:** A restored default reads `nextval('public.s')` where PostgreSQL shows `nextval('s')`, which is why `fc5e7afc` had removed a `bigserial` column from a test. Removing the schema when the text is stored
  was wrong: `ADD COLUMN` resolves the text twice, and then took the sequence of another schema. Independent testing found that before a release. The test has its column again, and ignores that prefix.
- **Second fix:** Independent testing found 15 of 149 expressions whose type or modifier differed from PostgreSQL's, such as `min` of a `char(3)` or `lag` of a domain, so such a postponed view was still refused. It also found that a `regclass` that names an index was no dependency.
  Changing the computed types was rejected: `char(n)` needs its length for padding, and stored views would change. The binder instead derives a `DeclaredType` when a view is described, and `CREATE OR REPLACE VIEW` accepts equal declared types, which a restore into Tessel needs.
  178 of 179 compared columns now agree, or are refused; the other is [K1380](K1380.md).
- **Limit:** The rows name whole relations, except for defaults and owned sequences. The first read of `pg_attribute` after a change of the catalog binds each view.
- **Test:** `TestArchiveHasTheDependenciesOfPostgreSQLAndRestoresInParallel` and `TestPartitionsSurviveDumpsInBothDirections` in `internal/integration/protocol`
