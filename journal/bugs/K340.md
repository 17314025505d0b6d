# K340: After an upgrade, a read at a repeated time in an earlier outage of meta misses commits

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** Under 0.2.1, the clock stepped back by 20 s, and meta then had no leader for 3 s. After the upgrade, a read at a time of that outage returned the state of 20 s earlier. It is a regression from the fix of [K322](K322.md).
- **Cause:** A record of an earlier release lacks the end of the previous period, so that period ended at the inherited limit. Only the period before the step covered the rest of the outage.
- **Fix:** A gap before such a record counts as an outage if the oracle's lead after it is at least as long as the gap. 0.2.1 gave the end of such a gap too.
- **Cost:** As on 0.2.1, this is a guess for history from before the upgrade: a step forward that corrects at most about half of a lead also counts as an outage, and an outage that is longer than the remaining lead does not.
- **Since 0.3.0:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtReportedTimeAfterRandomClockFaults` in `internal/integration/timetravel`
