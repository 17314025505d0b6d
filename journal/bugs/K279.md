# K279: A slow writer starves beside repeated changes of its table

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** An `UPDATE` of 300,000 rows was rerun until its timeout, beside an `ALTER TABLE` every 50 ms.
- **Cause:** A rerun after a schema change had no priority and reserved nothing, so no change waited for it.
- **Fix:** When a change fails a rerun, the next attempt reserves the keys of its tables' locks, as it would contended rows (K24). The `UPDATE` now committed after 2.6 s, in one run. A transaction that cannot be rerun still gets 40001.
- **Rejected:** Taking the lock that excludes changes. It has one holder, so such writers would run one at a time and delay the changes of all tables.
- **Cost:** A change that locks the table waits for that attempt, for at most a second more than four times the duration of the failed one.
- **Test:** `TestSlowWritersCommitBesideRepeatedChanges` in `internal/integration/ddl`
