# K1380: A view with an array of a domain may not restore into PostgreSQL

Status: open

- **Found by:** independent testing of the fix of [K1055](K1055.md).
- **Symptom:** A view that groups by a primary key and has `array_agg` of a domain fails in PostgreSQL with "cannot change data type of view column". A restore into Tessel works.
- **Cause:** `pg_dump` first creates such a view with the types of its columns. Tessel has no arrays of domains, and reports an array of the base type.
- **Tried:** Nothing. Reporting the domain's array alone would break the restore into Tessel, which refuses that type.
- **Workaround:** Cast the argument to the base type.
- **Test:** The expected failure `TestViewColumnHasTheArrayTypeOfItsDomain` in `internal/integration/queries`.
