# K290: `RETURNING 1` needs `SELECT`, and constraint errors lack the schema

Status: fixed

- **Found by:** leads of independent testing of the clients
- **Symptom:** A role with only `INSERT` got 42501 for `INSERT ... RETURNING 1`. A violation of a constraint named its table, but no schema.
- **Cause:** Every `RETURNING` list counted as a read. The field of the error was never set.
- **Fix:** Only a list that uses a column needs `SELECT`. An error with a table has the schema `public`.
- **Cost:** None.
- **Test:** `TestWriterWithoutSelectGetsConstantsAndConstraintNames` in `internal/integration/auth`
