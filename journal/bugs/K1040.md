# K1040: A restore undoes revocations, and `pg_read_all_data` reads dropped tables

Status: fixed

- **Found by:** independent testing of 0.4.0, each in 2 of 2 runs.
- **Symptom:** A whole restore gave `TEMPORARY` back to `PUBLIC`, and replaced the owner and the comment of the schema `public`. A member of `pg_read_all_data` read a dropped table in a named snapshot.
- **Cause:** The predefined roles and `public` exist in each cluster, so the check for used names exempts them, and the backup's definitions replaced them. `Privileges.Get` gave the privileges on all tables to any unknown ID.
- **Fix:** A restore keeps each attribute that the cluster has set on those objects. `REVOKE CREATE ON SCHEMA public` had the same fault but left no trace, so a role now records it. Refusing the restore was rejected: a new cluster is often hardened first. An unknown ID has no privileges; an open transaction keeps them through `GetOnDropped`, as it does a grant.
- **Cost:** One optional field in a role. A revocation on `public` from before 0.5.0 has no record.
- **Test:** `TestRestoreKeepsWhatClusterHasSetOnPredefinedObjects` in `internal/integration/backup`, and `TestReadAllDataReadsDroppedTableOnlyInOpenTransaction` in `internal/integration/timetravel`.
