# K255: Short leaderships miss the sweep of an expired lock

Status: fixed

- **Found by:** repeated runs of the test of [K184](K184.md)
- **Symptom:** With ten changes of a region's leader a second, a dead writer's lock outlived the 5 s bound in 1 of 700 simulated runs.
- **Cause:** Only a leader sweeps, and each store does so every 250 ms at its own offset.
- **Fix:** A store sweeps at once when it takes over a region that has locks. The longest life of that lock in 200 runs fell from 4.8 s to 4.0 s.
- **Failed attempts:** The first test failed with the fix too: a follower that applies the prewrite late protects the lock for longer ([K36](K36.md)). It now lets every replica apply it first.
- **Cost:** One more sweep after each change of such a region. It can repeat a resolution that the new leader has yet to apply, without effect. The test of [K204](K204.md) counts sweeps, and took that for its bug in 25 of 1,000 runs; it now lets the follower apply first.
- **Test:** `TestNewLeaderResolvesExpiredLockAtOnce` in `internal/integration/isolation`
