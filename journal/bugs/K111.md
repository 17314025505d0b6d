# K111: Privilege functions ignore a revocation at an old snapshot

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** Under `tessel.read_timestamp`, `pg_has_role` and `has_table_privilege` stayed true after a revocation, so a view that filters by them still showed its rows.
- **Cause:** They read only the statement's catalog, while statements are authorized by the current one.
- **Fix:** For a role that is not a superuser, they are true only if both catalogs grant the privilege.
- **Cost:** At an old snapshot, such a role cannot ask what a role was allowed at that time.
- **Test:** `TestPrivilegeFunctionsFollowRevocationAtOldSnapshot` in `internal/integration/auth`
