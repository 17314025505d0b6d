# K140: Values repeat after a setval inside another gateway's block

Status: fixed

- **Found by:** the author of the fix of K62
- **Symptom:** Gateway B has returned 1 from its block of 1 to 32. A transaction on gateway A calls `setval(10)`, and B returns 2 to 21 before it commits. Then 11 to 21 are returned again.
- **Cause:** A did not know how much of the block B had used, so it could not tell whether the call moved the sequence forward or back. It started a new counter, and B used the old one until the commit.
- **Fix:** If the value may lie in the last block, A has all gateways return their unused values, through the meta leader. A forward move then shares the counter, as in K62. The block of a gateway that has restarted or does not answer counts as used, so a `setval` into it is a move back ([K227](K227.md)).
- **Cost:** Such a `setval` waits for all gateways, up to 2 s, and the blocks before the last one leave gaps. `GatewayCall` and `GatewayAnswer` have a new field each.
- **Failed attempts:** Sharing the counter whenever the value may lie in an open block passed this bug's test, but ignored a `setval` that goes back: `TestSetvalDeterminesTheNextValueOnEachGateway` got 11 in place of 7.
- **Test:** `TestUncommittedSetvalInsideAnotherGatewaysBlockRepeatsNoValue` in `internal/integration/isolation`
