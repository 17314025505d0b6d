# K1362: One wrong clock makes `--keep` delete the backup's history, and ends slots and the backup

Status: fixed

- **Found by:** independent testing of 0.5.1, each in 2 of 2 runs.
- **Symptom:** The meta leader's clock was a day ahead for 3 s. All files from before were deleted, although `--keep` was 6 hours. After a step of 2 hours, a slot and a backup that were 25 s behind lost their changes.
- **Cause:** The expiry and the maximum lag of a history hold used differences of the database's timestamps.
- **Fix:** Both leave out meta's clock gaps, by `protocol.SubtractRunningTime`. The expiry also needs the gateway's wall clock. A backup that catches up takes no full backup before it has reached the present; it took one for each skipped interval. The meta leader lowers the safe point before it proposes it: a change of the rule in the state machine would let the replicas of two releases diverge.
- **Cost:** Time in which the cluster is stopped counts toward neither limit.
- **Test:** `TestClockStepExpiresNoFile` and `TestClockStepDoesNotCountAsLag` in `internal/integration/backup`.
