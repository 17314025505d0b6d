# K343: Sequences ignore CACHE 1

Status: fixed

- **Found by:** independent testing of 0.2.2
- **Symptom:** Two gateways returned 1, 33, 2, 34, although `pg_sequence` reported a cache of 1. Without any concurrency, a balance that was read by `ORDER BY id DESC LIMIT 1` paid 300 out of 100, and a `WHERE id > $cursor` poller saw 52 of 100 rows.
- **Cause:** Each gateway had its own block of values.
- **Fix:** One pool for each sequence, at the meta leader. [sequences.md](../sequences.md) has the options and the cost.
- **Test:** `TestSequenceValuesAscendAcrossGateways`, `TestSequenceValuesAscendAcrossFailoversOfMeta` and `TestEachSessionCachesTheValuesThatItsSequenceDeclares` in `internal/integration/isolation`, `internal/meta/sequencepool`, and every run of the history workload
