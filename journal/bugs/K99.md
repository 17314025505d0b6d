# K99: A store without a staged snapshot file answers without its rows

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** A store crashed while it installed a snapshot, and a file in `snapshots/` was deleted before its restart. It started, and as leader counted too few rows.
- **Cause:** The engine deletes the files that it has ingested, so the start took a missing file of a pending ingestion for an ingested one.
- **Fix:** The engine ingests links. The files stay until the deletion of the pending record is synced, and a start that misses one fails with an error that names it. A record of 0.1.0 is read as before, because its files may be gone for a good reason.
- **Cost:** One more sync for each snapshot above 1 MiB, and one for each start; not measured. A new field in the pending record.
- **Test:** `TestOpenRefusesPendingIngestionWithoutItsFiles` in `internal/replication`
