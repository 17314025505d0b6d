# K441: A late recovery of row locks removes the grants of a later one

Status: fixed

- **Found by:** the history checker, with faults of stores only
- **Symptom:** Two transactions both got the row of `ON CONFLICT DO NOTHING RETURNING`, just after a store's restart under region churn. One failed with 40001 at its commit. No write was lost, and no release had the bug.
- **Cause:** Each new epoch starts a recovery. If that of the former epoch ended after it, its older report replaced the locks that the leader had granted in between.
- **Fix:** A recovery takes its key ranges from those that are still running.
- **Evidence:** With splits while an idle gateway pauses for 0.15 s, three runs of about 3,300 transactions on real processes lost 5, 8 and 13 locks before the fix, and none after it.
- **Cost:** 6 lines.
- **Test:** `TestSupersededRecoveryKeepsLaterGrants` in `internal/store/rowlock`
