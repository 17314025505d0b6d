# K321: `HEADER MATCH` accepts an empty file

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** `TRUNCATE` and a `COPY` of a failed download committed an empty table. PostgreSQL gives 22P04.
- **Cause:** The end of the data was returned before the header was compared.
- **Fix:** With `HEADER MATCH`, data without a header line fails with 22P04. Plain `HEADER` still accepts it, as in PostgreSQL.
- **Cost:** None.
- **Test:** `TestMatchesPostgres/copy.sql` in `internal/integration/protocol`
