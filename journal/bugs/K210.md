# K210: One-way messages are not relayed

Status: fixed

- **Found by:** traces of the longest waits in `TestFailover`, with partial partitions only
- **Symptom:** While a gateway reached a leader only through a relay, each writer of a contended row waited 1 s for its predecessor, 1.66 s in all.
- **Cause:** Calls were relayed, but the release of a reservation, deferred resolutions and liveness notices were not. The reservation ended only at its TTL.
- **Fix:** One-way messages take the relay too.
- **Cost:** A new kind of message between nodes.
- **Since 0.3.0:** [Row locks](../row-locks.md#on-the-code-of-022) replace the reservations.
- **Test:** `TestRowLockIsReleasedThroughRelayAfterLinkBreaks` in `internal/integration/isolation`
