# K1431: Migrations of different schemas wait for each other and deadlock

Status: fixed

- **Found by:** a tester, with one schema for each tenant. Release 0.5.2 introduced it with [concurrent schema changes](../concurrent-schema-changes.md).
- **Symptom:** 30 of 40 migrations of four tenants failed with 40P01, if each replaced a sequence or type whose name the other schemas had too.
- **Cause:** A footprint had every sequence and type, of any schema, whose name was a substring of the new SQL.
- **Fix:** The name must be a whole identifier. Stored SQL qualifies all names outside `public`, so the text must also have the object's schema, or for `public` no other qualifier. Quotes and escapes still count as a mention.
- **Rejected:** Binding the text, which would be exact. The catalog is below the planner, and a rebase computes the footprints of others' changes.
- **Test:** `TestHolderBlocksNoUseOfAnEqualNameInAnotherSchema` in `internal/integration/ddl`, and `TestMayMention` in `internal/sql/catalog`.
