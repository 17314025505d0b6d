# K127: A rollback to 0.1.0 erases a quarantine

Status: fixed

- **Found by:** independent testing of upgrades
- **Symptom:** 0.1.0 opened an upgraded directory, and its quarantined replica answered without acknowledged rows, also after the next upgrade.
- **Cause:** Fixes had added fields to the records of replicas, hosts, the meta group and the catalog under unchanged versions. 0.1.0 ignores and overwrites them.
- **Fix:** Data directories and backups have version 2, and the replication records version 3. A node syncs the directory's version before any other record. The earlier versions are still read.
- **Cost:** No rollback to 0.1.0, except from a backup that it has written.
- **Test:** `TestUpgradedDataDirectoryHasVersionThatFirstReleaseRefuses` in `internal/integration/upgrade`
