# K1472: After a backward step of meta's clock, a change of leader stops writes for 2.3 s more

Status: fixed

- **Found by:** independent testing of 0.5.2. It is a regression from the fix of [K1315](K1315.md).
- **Symptom:** The clock was set back by 60 s, and the stores had no writes for 60 s. The first write after a transfer of the leadership took 2.8 s instead of 0.3.
- **Cause:** The oracle runs at 7/8 of real time while it is ahead of the wall clock. A store whose previous timestamp was 48 s old took that for the time lost in an outage, and waited for the limits of earlier commits before it used one as a new leader's lower bound.
- **Fix:** Stores are exempt. K1315 concerns the timestamps of clients' reads, which only gateways take, and those still wait. A store needs only a timestamp that was issued after its request.
- **Rejected:** Subtracting an eighth of each interval would hide a real loss in a long outage.
- **Test:** `TestFailoverAfterBackwardClockStepMeetsItsBound` in `internal/integration/recovery`.
