# L18: One idle holder of a table lock blocks all changes of the catalog

Status: fixed

- **Found by:** an independent review of the manual's caveats.
- **Symptom:** `BEGIN; LOCK TABLE t` by any role blocked `REVOKE`, `setval`, temporary tables, and the schema changes and partition policies of all other tables. Inserts failed once the premade partitions had run out.
- **Cause:** All changes write the catalog's version key, so any commit would have failed the holder. They therefore waited for it.
- **Fix:** [A change moves past the commits with which it commutes](../concurrent-schema-changes.md), and waits only for a holder with which it does not.
- **Remains:** If a gateway is silent at a holder's first lock, it may be of an earlier release. That holder excludes all changes, as before.
- **Cost:** Two holders can deadlock, as in PostgreSQL. The commit of a change takes two more timestamps and up to three requests for row locks.
- **Test:** `concurrent_holders_test.go` in `internal/integration/ddl`.
