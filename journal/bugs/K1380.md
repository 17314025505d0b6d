# K1380: A view with an array of a domain may not restore into PostgreSQL

Status: fixed

- **Found by:** independent testing of the fix of [K1055](K1055.md).
- **Symptom:** A view that groups by a primary key and has `array_agg` of a domain failed in PostgreSQL with "cannot change data type of view column". A restore into Tessel worked.
- **Cause:** `pg_dump` first creates such a view with the types of its columns. Tessel has no arrays of domains, and reported an array of the base type.
- **Fix:** `pg_type` has an array type for each domain, and a view's `DeclaredType` follows the domain into and out of arrays. Reporting that alone would break the restore into Tessel, so `NULL::domain[]`, with which `pg_dump` declares the column, is accepted.
  Values are still computed as arrays of the base type, and nothing stored changes. A column or another cast of such a type is still refused.
- **Regression:** [K1411](K1411.md).
- **Test:** `TestViewColumnHasTheArrayTypeOfItsDomain` in `internal/integration/queries`, and `TestArchiveHasTheDependenciesOfPostgreSQLAndRestoresInParallel` in `internal/integration/protocol`.
