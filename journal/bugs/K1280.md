# K1280: A slow meta leader gets ever more copies of a call

Status: fixed

- **Found by:** a review of the [reactions to slowness](../reactions-to-slowness.md)
- **Symptom:** A call that took the leader 5 s reached it 39 times through two relays.
- **Cause:** Each relay got a new copy every 250 ms, and the earlier ones stayed in flight.
- **Fix:** A relay gets another copy only after its last one has failed.
- **Cost:** None.
- **Test:** `TestSlowCallHasOneCopyAtEachRelay` in `internal/metaclient`
