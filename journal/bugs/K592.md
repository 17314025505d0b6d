# K592: A rewrite of a table stops a PostgreSQL that subscribes to it

Status: fixed, before any release had it

- **Found by:** a test with real processes and PostgreSQL 15
- **Symptom:** After `ALTER COLUMN TYPE` of a table that a foreign key refers to, the subscriber failed at each attempt with "cannot truncate a table referenced in a foreign key constraint". With a publication without `truncate`, it failed on duplicate keys.
- **Cause:** The feed saw only a new key prefix, and sent it as `TRUNCATE` and inserts. That would also have removed the rows that a subscriber has from another slot, or from expired partitions.
- **Fix:** A table counts its truncations. A rewrite is sent as deletes under the previous definition and inserts under the new one, or not at all if the publication lacks either action. A table without a key keeps the truncation where that is safe: after a volatile default on both sides, no delete would match.
- **Cost:** The stream has each row twice.
- **Test:** `TestPostgreSQLSubscribes` and `TestRewriteRepeatsNoRowInAPublicationWithoutDeletes` in `internal/integration/changefeed`.
