# K105: A read at a timestamptz misses earlier commits

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With `tessel.read_timestamp` set to a time, a query lacked commits that had been acknowledged before it.
- **Cause:** The time was cut to its millisecond. And for some seconds after each change of the meta leader, timestamps are up to 750 ms ahead of the wall clock.
- **Fix:** The logical part of a timestamp starts at the fraction of its millisecond. The meta group records where each lead of its clock began, and converts a time to the timestamp that the oracle had then.
- **Failed attempts:** A new leader that waits for the wall clock was rejected on paper: it adds up to 750 ms to a failover.
- **Cost:** One call to meta for each such `SET`, and a new field in meta's record. The time is that of the meta leader's clock. Leads from before the upgrade are unknown.
- **Since 0.3.0:** [One clock](../one-clock.md) has replaced the conversion of times by a fixed function.
- **Test:** `TestReadAtWallTimeSeesExactlyEarlierCommits` in `internal/integration/timetravel`
