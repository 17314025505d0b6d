# K1282: The notices for an unreachable store are each repeated ten times a second

Status: fixed

- **Found by:** a review of the [reactions to slowness](../reactions-to-slowness.md)
- **Symptom:** 200 notices about row locks caused 2,013 calls to the relays in 1 s.
- **Cause:** Each notice had its own retry loop.
- **Fix:** One of a store's notices tries again every 100 ms, and the others once any has been delivered.
- **Cost:** None.
- **Test:** `TestNoticesForAnUnreachableStoreShareTheirRetries` in `internal/routing`
