# K328: After a step back of the clock, a read at a time near a failure of the meta leader misses commits

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** The clock stepped back by 20 s, and the meta leader was killed within those 20 s. A read at a time just before the kill, or in the outage, returned the state of 20 s earlier. It was a regression from the fix of [K322](K322.md), in no release.
- **Cause:** A period ended at its last reservation, so an earlier period won the times after that. The wider test showed a second mistake: after two changes of the leader within 750 ms, a time in the outage before the first meant the second, and showed later commits.
- **Fix:** A period lasts until the measurement that shows a step or, after a failure, for as long as its leader could issue timestamps. Each meta node continues the leader's wall clock by its own monotonic clock. If the next measurement is not ahead of that, the period also covers the outage. A period does not begin before the start of the previous one, unless the clock has stepped back beyond that.
- **Failed attempts:** On paper, treating each gap at a change of the leader as an outage: a leader with a correct clock that follows one with a wrong clock leaves the same gap, and the earlier period has shown those times once.
- **Cost:** None in format or messages. Which times the clock has shown is known to 1 s around a step. A node that was down cannot tell an outage from a step forward: if it leads next, a repeated time in that outage means the earlier moment.
- **Since 0.3.0:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtReportedTimeAfterRandomClockFaults` in `internal/integration/timetravel`
