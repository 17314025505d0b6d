# K1435: A migration that meets a staged change is rerun 100 times under its table lock

Status: fixed

- **Found by:** a tester of staged changes, on release 0.5.2. Release 0.5.1 has it too.
- **Symptom:** A migration wrote a row that an open transaction had staged. It got the 40001 of [L36](L36.md) only after 99 reruns, and the table's writers waited meanwhile: 14 s with 400,000 rows.
- **Cause:** The refusal counted as any conflict. But a rerun keeps the table lock, for which the staging's writer waits, so no attempt could succeed.
- **Fix:** A holder of a table lock passes row locks, so that refusal can only be a staged change. The reruns after it back off from 16 ms, and end with the first that began 2 s or more after the table lock: seven at most.
- **Failed first:** No rerun at all. The table then stopped for only 1.2 s, but a tester showed that the migration failed at the staged rows of a dead gateway, which release 0.5.2 outlasted.
- **Rejected:** A rerun without the table lock, after the writer. Beside an idle writer, each attempt would stop the table for its drain.
- **Cost:** Beside a live staging, the table's writers still wait for about 3 s, or for two runs of a longer migration. The migration fails if that writer rolls back later than that.
- **Test:** `TestMigrationFailsAtAStagedChangeAfterFewReruns` and `TestMigrationOutlastsTheStagedChangeOfAFailedGateway` in `internal/integration/isolation`.
