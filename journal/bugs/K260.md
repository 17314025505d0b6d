# K260: A step of the clock shifts reads at an earlier time

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** After the meta leader's clock had been 10 s behind for a second, a read at a time before that showed later commits.
- **Cause:** The record of the step ([K105](K105.md)) covered all times up to the correction, also those that the wrong clock never showed.
- **Fix:** A record ends with the timestamp of the next. A time in the gap after it is read by the earlier clock if that is closer to a later one, and otherwise at the end of the gap. The fix of [K322](K322.md) has replaced that comparison.
- **Failed attempts:** Comparing with the next clock alone missed a correction in two steps. Comparing with later clocks must allow for the decay of their lead.
- **Cost:** A time that the clock has shown twice still means the later moment.
- **Since 0.3.0:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtReportedTimeSurvivesClockSteps` in `internal/integration/timetravel`
