# K146: A cursor is denied after its table is dropped

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K29, `FETCH` failed with 42501 once a migration had replaced the table.
- **Cause:** `DROP` removes the grants that each fetch checks.
- **Fix:** For a dropped relation, a fetch checks the relation that now has its name, if there is one.
- **Cost:** This fix caused K169, and left K170.
- **Test:** `TestCursorOutlastsTheReplacementOfItsTable` in `internal/integration/isolation`
