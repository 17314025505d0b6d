# K44: A rerun keeps a setting that the first attempt computed

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A withdrawal that took the balance from `current_setting` overwrote a committed deposit, despite `FOR UPDATE`.
- **Cause:** The log held only queries, writes and DDL, each with the settings and the evaluated `EXECUTE` arguments of the first attempt.
- **Fix:** The session copies its state and the transaction's, each as one struct, when it takes the first snapshot. A rerun restores both, and repeats every statement since, except a listed few whose effects are outside of the transaction. Changes of prepared statements are undone if a rerun fails before them.
- **Failed attempts:** At first, a statement that itself caused the rerun kept its old settings. The test showed that after the fix of K142.
- **Cost:** A `CALL` sends the earlier results of its transaction, which may then get 40001 instead of a rerun. The copy was not measured.
- **Test:** `TestRerunRecomputesSettings` in `internal/integration/isolation`
