# K1312: A repair of the catalog's region leaves rows that its definitions do not fit

Status: fixed

- **Found by:** reading, as a lead of the independent testing of 0.5.0. Reproduced on virtual time.
- **Symptom:** The source of `verify --repair` lacked a widening from `int` to `bigint`. The table then served its rows under the earlier type, without an error.
- **Cause:** The repair compared indexes and invalidated foreign keys, but marked nothing. So the checks of [K1163](K1163.md) did not run, and IDs and sequence values could repeat.
- **Fix:** Before the region serves again, the repair records an abandonment of no node that has lost the catalog. Each table and sequence then fails until it is accepted.
- **Rejected:** Marking only if the source is in the minority: the majority can be the damaged side. Validating the rows in the repair: that is the acceptance, without its remedies, and it misses sequences and IDs.
- **Cost:** Also after a repair from an intact source, the operator accepts each table, which builds its indexes again, and sets each sequence.
- **Test:** `TestRepairOfTheCatalogMarksEachTable` in `internal/integration/recovery`.
