# K250: A split restarts the expiry of a lock that came with a snapshot

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** A dead writer's locks outlived the 5 s bound while their region moved and split every second.
- **Cause:** A split that cut a group of locks dropped the mark of [K184](K184.md).
- **Fix:** Each part of the group keeps it.
- **Cost:** None.
- **Test:** `TestAbandonedLockExpiresWhileItsRegionMovesAndSplits` in `internal/integration/isolation`
