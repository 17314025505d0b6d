# K1016: A rerun leaves advisory locks and its snapshot behind

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** After a failed rerun and `ROLLBACK TO`, `pg_advisory_xact_lock` returned without the lock, and the session-level lock of a skipped statement stayed held. After a successful rerun, a statement under an advisory lock missed the commit of the previous holder.
- **Cause:** The recorded results of calls that the rerun had not reached were taken for the client's next calls. And `keepsSnapshot` lasted for the rest of the pipeline.
- **Fix:** `finishReruns` follows the last attempt. It releases the grants of the calls that the client sees skipped, forgets their results and those of `setval`, and ends `keepsSnapshot`, as a new grant does. An unlock cannot be undone, so one that follows a statement with an unsent result forbids a rerun.
- **Rejected:** No rerun after any advisory call would fail such writers at each schema change. Ending `keepsSnapshot` only at a grant left a statement after `pg_sleep` stale. The first draft undid every call that the last attempt had not reached, which would have released a lock whose grant the client had received.
- **Cost:** Statements after a rerun take their own timestamps, as those without one do. A query string that writes and then unlocks gets 40001 or 40P01 where it was rerun.
- **Test:** `TestFailedRerunUndoesTheAdvisoryCallsThatItSkips`, `TestFailedRerunKeepsTheAdvisoryLockThatTheClientWasGranted` and `TestStatementsAfterARerunTakeNewSnapshots` in `internal/integration/isolation`.
