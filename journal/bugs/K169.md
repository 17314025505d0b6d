# K169: A DROP hides an earlier REVOKE from an open cursor

Status: fixed

- **Found by:** the author of the fix of K146
- **Symptom:** If a `REVOKE` and then a `DROP` of the table commit between two fetches, the cursor goes on returning rows.
- **Cause:** A fetch checks only the current catalog, which did not tell whether a grant ended with its table or was revoked before.
- **Fix:** A role keeps its grants on a dropped relation until no snapshot can have it, and a fetch requires them, through the current memberships.
- **Cost:** A role's catalog value holds these grants, with a timestamp, until a change of the role after the retention time.
- **Test:** `TestDropDoesNotHideARevocationFromACursor` and `TestRevocationAppliesToADroppedTable` in `internal/integration/auth`
