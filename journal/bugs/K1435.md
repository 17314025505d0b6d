# K1435: A migration that meets a staged change is rerun 100 times under its table lock

Status: fixed

- **Found by:** a tester of staged changes, on release 0.5.2. Release 0.5.1 has it too.
- **Symptom:** A migration wrote a row that an open transaction had staged. It got the 40001 of [L36](L36.md) only after 99 reruns, and the table's writers waited meanwhile: 14 s with 400,000 rows.
- **Cause:** The refusal counted as any conflict. But a rerun keeps the table lock, for which the staging's writer waits, so no attempt could succeed.
- **Fix:** A holder of a table lock passes row locks, so that refusal can only be a staged change. It allows no rerun.
- **Rejected:** A rerun without the table lock, after the writer. Beside an idle writer, each attempt would stop the table for its drain.
- **Cost:** The migration also fails if that writer rolls back a moment later, which a rerun survived.
- **Test:** `TestMigrationFailsAtAStagedChangeWithoutARerun` in `internal/integration/isolation`.
