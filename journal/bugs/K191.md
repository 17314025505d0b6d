# K191: A gateway keeps a diverged catalog after a repair

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A gateway had read the catalog from a replica that lacked a column. After `tessel verify --repair`, its backups omitted the column, and its updates erased the values.
- **Cause:** A gateway caches the catalog by its version, which the diverged replica shared with the others. The verification also took its list of tables from that catalog.
- **Fix:** Whenever a verification quarantines a replica of the catalog, or finds one quarantined, it commits a new version. A repair then lists the tables again, and verifies all regions.
- **Cost:** Such a repair reads all rows twice. A read at a timestamp before it can still use the cached catalog.
- **Test:** `TestGatewaysForgetCatalogOfReplacedReplica` in `internal/integration/recovery`
