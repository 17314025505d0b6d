# K1030: An omitted value arrives as an empty string or NULL

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** An update into a row filter stored `''` for a TOAST value. The copy left the published generated columns of PostgreSQL 18 NULL.
- **Cause:** pgoutput turns that update into an insert that still marks the value as unchanged, and the marker was not read. The list of columns excluded all generated ones.
- **Fix:** Such an insert stops the subscription, and names `REPLICA IDENTITY FULL` and a new copy. From version 18 on, `attnames` decides.
- **Rejected:** Reading the value from the publisher: it may belong to a later transaction.
- **Test:** `TestMoveIntoARowFilterNeedsTheLargeValues` in `internal/integration/subscription`. The generated column was checked by hand on 18, since the tests use 15.
