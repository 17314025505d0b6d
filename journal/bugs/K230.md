# K230: The lag of a down store vanishes with its leaders

Status: fixed

- **Found by:** repeated runs of the test suite
- **Symptom:** `TestMonitoring` failed in 1 of about 20 runs: after a second store was paused, `TesselFollowerLagging` resolved, although the first was still down.
- **Cause:** Only the current leaders on live stores report lag.
- **Fix:** Meta keeps the last reported lag of a store that is down, until it sends a heartbeat or has no replicas.
- **Cost:** None.
- **Test:** `TestLagOfDownStoreOutlastsItsLeaders` in `internal/integration/recovery`
