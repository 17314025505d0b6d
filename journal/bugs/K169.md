# K169: A DROP hides an earlier REVOKE from an open cursor

Status: open

- **Found by:** the author of the fix of K146
- **Symptom:** If a `REVOKE` and then a `DROP` of the table commit between two fetches, the cursor goes on returning rows.
- **Cause:** A fetch checks only the current catalog, which does not tell whether a grant ended with its table or was revoked before.
- **Fix:** None yet. A fix needs the grants at the time of the `DROP`, as K170 does. Until then, end the role's sessions.
- **Cost:** None.
- **Test:** `TestDropDoesNotHideARevocationFromACursor` in `internal/gateway`, an expected failure
