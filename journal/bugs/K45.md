# K45: A rerun does something else than the client was told

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A rerun dropped a table after a notice that the drop was skipped, and stored a value in another column after concurrent DDL.
- **Cause:** A rerun compared only command tags.
- **Fix:** For a statement whose result was sent, it also compares the notices, the rows of `SHOW`, the identity and the columns of each relation in the plan, and the objects that DDL has changed. Any difference is 40001. An added column is allowed only for a write without a query.
- **Cost:** An interactive transaction gets 40001 instead of a rerun after a concurrent change of its tables' columns, or if both change one relation.
- **Test:** `TestRerunMustRepeatWhatTheClientWasTold` in `internal/integration/isolation`
