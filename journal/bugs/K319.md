# K319: `jsonb_to_record` of NULL drops its row

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `FROM payments, jsonb_to_record(metadata) m (channel text)` omitted the payments whose metadata is NULL, so a sum was too low. So did `json_to_record`, in all releases.
- **Cause:** Both are bound as `unnest` of an array of one object, which is NULL for a NULL argument. In PostgreSQL they do not return sets, so they have one row of NULLs. All other such functions in `FROM` already had one row.
- **Fix:** The binder replaces a NULL array by an array of one NULL. Stores need no change, so those of earlier releases agree.
- **Cost:** One `COALESCE` for each call. Not measured.
- **Test:** `TestRecordOfNullIsOneRow` in `internal/sql/sqltest`
