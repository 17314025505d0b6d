# K342: A read at a timestamptz is wrong while a step of the clock is recorded

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** For up to 0.3 s after a correction of the clock, a time 7 s from any step showed a commit of 8 s later, or was refused. No release has this bug.
- **Cause:** Since the fix of [K335](K335.md), the leader continues its own last reading of the clock. It took the reading from after the step before that step's record was applied, so the step looked like an outage.
- **Fix:** It takes such a reading once the record is applied.
- **Cost:** None.
- **Since 0.3.0:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtReportedTimeAfterCorrectionOfClockInStall` in `internal/integration/timetravel`
