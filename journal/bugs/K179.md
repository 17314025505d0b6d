# K179: A clock jump refuses a read timestamp within the retention

Status: open

- **Found by:** independent testing of the manual
- **Symptom:** After the meta leader's clock jumps forward by an hour, a `tessel.read_timestamp` of 2 s before fails with 72000, although the retention is 10 minutes and the versions are kept ([K151](K151.md)).
- **Cause:** `Session.checkReadTimestamp` compares the value with the oracle's time minus the retention, not with the safe point. `Client.ConfirmHold` in `internal/metaclient` derives the window's start in the same way, but only waits for a heartbeat because of it.
- **Fix:** None. Gateways know only the safe point, which trails the window's start, so a comparison with it would accept times beyond the retention, which are documented as errors.
- **Cost:** None.
- **Test:** `TestReadTimestampSurvivesClockJump` in `internal/gateway`, an expected failure
