# K89: The idle-transaction timeout ends a running COPY

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A pause in the data of `COPY FROM STDIN`, or a slow transfer of one message, ended the connection with 25P03.
- **Cause:** The timeout was a deadline on receiving any whole message inside a transaction.
- **Fix:** It bounds only the time without input, and does not apply during `COPY`.
- **Cost:** As in PostgreSQL, it no longer ends a `COPY` whose client has stalled.
- **Test:** `TestSessionThatSendsDataIsNotIdle` in `internal/integration/protocol`
