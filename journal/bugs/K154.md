# K154: psycopg 3 hangs on some responses over TLS

Status: fixed

- **Found by:** a run of generated queries against PostgreSQL
- **Symptom:** The client waited for ever on a statement that the gateway had finished. In a loop over result sizes, 3 of 236 queries hung, also in 0.1.0.
- **Cause:** Go writes TLS records of up to 16 KiB. libpq may read only 8 KiB of the last one, and its asynchronous clients then poll a socket that has no more data.
- **Fix:** The gateway writes at most 8 KiB per record, the size of PostgreSQL's send buffer.
- **Cost:** Large results over TLS take twice as many writes. Speed was not measured.
- **Test:** `TestTLSRecordsFitInOneReadOfLibpq` in `internal/pgwire`
