# K242: A new meta leader accepts read timestamps beyond the retention

Status: fixed

- **Found by:** independent checking of recorded histories
- **Symptom:** With 8 s of retention and faults, 7 of 85 invalid values of `tessel.read_timestamp` were accepted. No read was wrong, because the versions were still kept.
- **Frequency:** 185 of 2,128 in [the fault check](../fault-check-0.2.0.md).
- **Cause:** Since the fix of [K179](K179.md), the gateway asks meta for the start of the retention. A new leader cannot tell whether the clock has jumped, and continues from the safe point.
- **Fix:** Each reservation of timestamps replicates the start of the window. Every meta node notes on its monotonic clock when it has applied that, and a new leader continues from there.
- **Failed attempts:** The last reservation alone missed the time without a leader, because it can be applied after the election. The one before it is now used too. The first test measured its second of margin from a commit timestamp, which is up to 0.75 s ahead after an election; it now uses the clock.
- **Cost:** About 30 bytes in each reservation, which 0.2.0 ignores. The time in which all meta nodes are stopped still does not count: on their disks it equals a clock jump, after which [K151](K151.md) requires the read to succeed.
- **Test:** `TestNewMetaLeaderRefusesTimestampBeyondRetention` and `TestRetentionWindowContinuesAcrossMetaLeaders` in `internal/integration/timetravel`
