# K1022: An index may depend on the catalog

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** After `ADD VALUE`, an index with `enum_last` returned wrong and deleted rows. A generated `regclass::text` stored the object ID.
- **Cause:** The binder folds `enum_first`, `enum_last`, `enum_range` and `pg_typeof` to constants before the test of immutability. It binds stored values without a catalog, where the names of object IDs are numbers.
- **Fix:** The binder records those calls, and the conversions between `regclass`, `regnamespace` or `regtype` and text. A new definition with one is 42P17. A stored one still binds, and a new label or a change of type rewrites its table. The other functions that read the environment were checked, and were refused already.
- **Rejected:** A refusal in `BindComputedValues` would make a catalog of 0.4.0 unreadable. Refusing all that PostgreSQL calls stable would break `concat` and `to_date`, which are immutable here.
- **Cost:** A dump with such a definition no longer loads.
- **Test:** `TestSchemaChangesInEachLayout` in `internal/sql/sqltest`; `TestStoredIndexOnTheLastLabelFollowsANewLabel` in `internal/integration/partitions`.
