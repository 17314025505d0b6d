# K296: Values repeat after a setval inside an unreachable gateway's block

Status: open

- **Found by:** the author of the fix of [K227](K227.md), in a Go test
- **Symptom:** A gateway has returned 1 from its block of 1 to 32, and is cut off from meta while a transaction calls `setval(10)`. It comes back and returns 2 to 21 before the commit. Then 11 to 21 are returned again.
- **Cause:** The gateway misses the call that ends its block.
- **Fix:** None; only analysed. A catalog change of its own could end all blocks at the call, but would conflict with the caller's transaction, so an ordinary `setval` could fail after any gateway's crash.
- **Cost:** None.
- **Test:** `TestUncommittedSetvalInsideAnUnreachableGatewaysBlockRepeatsNoValue` in `internal/gateway`, an expected failure
