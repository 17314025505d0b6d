# K334: An update of one table blocks the writers of another during its build

Status: fixed

- **Found by:** independent testing of the fixes of K314 and K315
- **Symptom:** A migration altered and updated a small table, and indexed a large one. Inserts into the large table waited for the whole build. No release had this bug.
- **Cause:** Since the fix of K315, any write of the small table would fail the commit, so the build locked all changed tables from its start.
- **Fix:** That reason counts only if it holds for every table with a build.
- **Cost:** A write of the small table during the build causes a rerun, or 40001.
- **Superseded:** [Table locks](../table-locks.md) have replaced this fix.
- **Test:** `TestWriterWaitsForABuildBesideAnotherChange` in `internal/integration/ddl`
