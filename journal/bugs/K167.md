# K167: Writers wait for a build whose transaction does anything else

Status: open

- **Found by:** the author of the fixes of K15 and K50
- **Symptom:** If a transaction creates an index or constraint and also adds a column, writes rows or changes anything else, the table's writers wait for the whole build. That breaks the promise that DDL blocks no writer, and is new since 0.1.0.
- **Cause:** A failed build must commit nothing (K15, K50), so such a build runs before the commit. Writers cannot see its definition yet, so it holds the table's lock.
- **Fix:** None yet. A fix must let writers maintain an uncommitted definition, or build without the lock and then apply the later writes under it. A build in a transaction of its own blocks no writer.
- **Cost:** None.
- **Test:** `TestBuildBesideAnotherChangeBlocksNoWriter` in `internal/gateway`, an expected failure
