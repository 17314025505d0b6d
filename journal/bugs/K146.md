# K146: A cursor is denied after its table is dropped

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K29, `FETCH` failed with 42501 once a migration had replaced the table.
- **Cause:** `DROP` removes the grants that each fetch checks.
- **Fix:** For a dropped relation, a fetch checks the relation that now has its name, if there is one.
- **Cost:** A revocation that is followed by `DROP` before the next fetch does not stop the cursor (K169). A new query on the dropped table at `REPEATABLE READ` is still denied, as in 0.1.0 (K170).
- **Test:** `TestCursorOutlastsTheReplacementOfItsTable` in `internal/gateway`
