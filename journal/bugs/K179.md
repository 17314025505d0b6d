# K179: A clock jump refuses a read timestamp within the retention

Status: fixed

- **Found by:** independent testing of the manual
- **Symptom:** After the meta leader's clock jumps forward by an hour, a `tessel.read_timestamp` of 2 s before failed with 72000, although the retention is 10 minutes and the versions are kept ([K151](K151.md)).
- **Cause:** `Session.checkReadTimestamp` compared the value with the oracle's time minus the retention, not with the safe point. `Client.ConfirmHold` in `internal/metaclient` derives the window's start in the same way, but only waits for a heartbeat because of it.
- **Fix:** Before it refuses a time, the gateway asks the meta leader for the start of the window, which that measures on its monotonic clock. The safe point would not do: it trails the start, so times beyond the retention would pass.
- **Cost:** One request for such a time. A new meta leader continues from the safe point, so for one retention period it accepts older times whose versions are still kept.
- **Test:** `TestReadTimestampSurvivesClockJump` in `internal/integration/timetravel`
