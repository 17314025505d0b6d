# K242: A new meta leader accepts read timestamps beyond the retention

Status: open

- **Found by:** independent checking of recorded histories
- **Symptom:** With 8 s of retention and faults, 7 of 85 invalid values of `tessel.read_timestamp` were accepted. No read was wrong, because the versions were still kept.
- **Frequency:** 185 of 2,128 in [the fault check](../fault-check-0.2.0.md).
- **Cause:** Since the fix of [K179](K179.md), the gateway asks meta for the start of the retention. A new leader cannot tell whether the clock has jumped, and continues from the safe point.
- **Fix:** None yet. Undoing the fix of K179 would refuse valid reads instead.
- **Cost:** None.
- **Test:** `TestNewMetaLeaderRefusesTimestampBeyondRetention` in `internal/gateway`, an expected failure
