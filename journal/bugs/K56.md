# K56: Existence checks ignore the snapshot

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A transaction read two rows with one unique value, or missed a row that it had updated.
- **Cause:** Until a transaction had read, its inserts and increments asked the leaders for their newest state, without a read barrier.
- **Fix:** Those probes are removed. A check reads the statement's snapshot. It still does not count as a read, so increments of a hot row do not conflict.
- **Cost:** An insert or increment outside of a whole pipeline waits for a read barrier. Not measured. The method `store.ProbeRows` is gone.
- **Test:** `TestExistenceChecksAgreeWithLaterQueries` in `internal/integration/isolation`
