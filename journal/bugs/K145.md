# K145: A rerun is refused after an unrelated schema change

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** After the fix of K45, a concurrent `ADD COLUMN` or `CREATE INDEX` caused 40001 instead of a rerun.
- **Cause:** The rerun compared all columns of a queried table, and the whole definition of an altered one.
- **Fix:** An added column counts only if the statement contains its name, a star, a whole row or a natural join. For DDL, the rerun compares the relation's identity and columns, and the indexes and checks that the transaction removes.
- **Cost:** None known.
- **Test:** `TestRerunMustRepeatWhatTheClientWasTold` in `internal/integration/isolation`
