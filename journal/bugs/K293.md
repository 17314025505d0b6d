# K293: A new meta leader collects garbage before it knows the gateways' holds

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A transaction that began just before an outage of the meta group, which outlasted the retention, then failed with 72000. No release has this bug.
- **Cause:** With the fixes of [K242](K242.md) and [K256](K256.md), the overdue round ran before the gateway's next heartbeat.
- **Fix:** A term's first round waits until each gateway with a lease has reported its holds. The fix of [K323](K323.md) has replaced that wait.
- **Cost:** That takes two heartbeat intervals, so still shorter terms collect nothing, or up to 30 s after a gateway's failure.
- **Test:** `TestUnreportedSnapshotSurvivesMetaOutage` in `internal/integration/timetravel`
