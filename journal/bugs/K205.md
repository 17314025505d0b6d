# K205: The console counts no error of Parse or Bind

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** A driver's queries with a missing column or an invalid parameter failed, and the Statements panel showed no error.
- **Cause:** A statement was recorded only when it ran or had a syntax error. Planning at `Parse` and decoding at `Bind` precede that.
- **Fix:** A failure of either message counts as a failed execution of its statement.
- **Cost:** None known.
- **Test:** `TestErrorsOfParseAndBindAreCounted` in `internal/integration/operations`
