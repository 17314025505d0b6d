# K322: After two steps of the clock, a read at a timestamptz returns another moment

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After two steps back, a read at a time that the meta leader's clock had shown once missed an earlier commit. After steps to +10 s, -10 s and 0, it showed later commits.
- **Cause:** The records of [K105](K105.md) had no steps forward, so they did not tell which times the clock had shown, and [K260](K260.md) guessed. A time ahead of the wall clock was not converted.
- **Fix:** Each step and each outage starts a period, whose record also has the last reading of the previous one. A time means the last period that has shown it. A skipped time means the end of its gap, and any other time is in the future. [K328](K328.md) has corrected the end of a period.
- **Failed attempts:** On paper, the nearest period as the meaning of a skipped time: during an outage, that can be an earlier period with a wrong clock.
- **Cost:** A new field in meta's record, which earlier releases ignore, and a record for each reservation that is over 500 ms late. The leader measures its clock every 250 ms, so the moment of a step is no more precise. Steps forward from before the upgrade are unknown. After a step back, a time that the clock has never reached is a future time.
- **Since 0.3.0:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtReportedTimeAfterRandomClockFaults` in `internal/integration/timetravel`
