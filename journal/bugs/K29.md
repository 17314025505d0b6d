# K29: An open cursor survives REVOKE

Status: fixed

- **Found by:** independent testing of the security rules
- **Symptom:** A role went on fetching rows after it had lost `SELECT`.
- **Cause:** Only the statement that opened a cursor or portal was authorized.
- **Fix:** Each fetch checks the query against the current privileges. It also fails if the plan, or a system table, would now hide something from the role.
- **Cost:** A fetch by a role other than the administrator takes a timestamp. Not measured.
- **Test:** `TestOpenCursorDoesNotOutlastARevocation` in `internal/integration/auth`
