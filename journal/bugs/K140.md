# K140: Values repeat after a setval inside another gateway's block

Status: open

- **Found by:** the author of the fix of K62
- **Symptom:** Gateway B has returned 1 from its block of 1 to 32. A transaction on gateway A calls `setval(10)`, and B returns 2 to 21 before it commits. Then 11 to 21 are returned again.
- **Cause:** A does not know how much of the block B has used, so it cannot tell whether the call moves the sequence forward or back. It starts a new counter, and B uses the old one until the commit.
- **Fix:** None yet. Sharing the counter, as K62 does above all reserved values, would ignore a `setval` that resets a sequence. A fix must make every gateway return its block first.
- **Cost:** None.
- **Failed attempts:** Sharing the counter whenever the value may lie in an open block passed this bug's test, but ignored a `setval` that goes back: `TestSetvalDeterminesTheNextValueOnEachGateway` got 11 in place of 7.
- **Test:** `TestUncommittedSetvalInsideAnotherGatewaysBlockRepeatsNoValue` in `internal/gateway`, an expected failure
