# K1395: The dump of a row filter with an enum or a domain does not load into PostgreSQL

Status: open

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end.
- **Symptom:** `pg_dump` has `ALTER PUBLICATION ... WHERE (status = 'settled')`, and PostgreSQL fails with "invalid publication WHERE expression".
- **Cause:** Tessel's filters may use any column. PostgreSQL refuses each expression that has a node of a user-defined type.
- **Tried:** Other forms of the filter: PostgreSQL 15 and 18 also refuse `status::text`, `enum_out(status)`, `status IS NULL` and `payments::text`. A dump without the filter would publish rows that it excludes, and one without the publication would lose it in Tessel. Refusing such filters would break those that work, and the restore of their dumps.
- **Workaround:** `pg_dump --no-publications`, which the manual's command now has.
- **Test:** `TestDumpOfARowFilterWithAnEnumLoadsIntoPostgreSQL` in `internal/integration/changefeed`, an expected failure.
