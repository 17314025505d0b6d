# K333: A query of an idle table makes a later backfill conflict

Status: fixed

- **Found by:** independent testing of the fixes of K314 and K315
- **Symptom:** At `READ COMMITTED`, a migration altered and queried an idle table, and then added and filled a column of a busy one. Every attempt got 40001. No release had this bug.
- **Cause:** The fix of K315 requires that all queries saw one state, and tried only the state of the first query.
- **Fix:** It also tries the state of the changed table's first query. The tables that were queried earlier must be unwritten until then.
- **Cost:** A commit whose first check fails scans those tables' recent keys.
- **Superseded:** [Table locks](../table-locks.md) have replaced this fix.
- **Test:** `TestBackfillAfterAQueryOfAnIdleTableCommits` in `internal/integration/ddl`
