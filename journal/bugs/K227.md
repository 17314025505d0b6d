# K227: Values repeat after a setval inside a stopped gateway's block

Status: open

- **Found by:** the author of the fix of [K140](K140.md)
- **Symptom:** A gateway returns 1 from its block of 1 to 32, and stops. A transaction calls `setval(31)`, and another connection gets 33 before it commits. Then 33 is returned again, as in 0.1.0.
- **Cause:** Only that gateway knew how much of the block was used, so the call counts as a move back, which starts a new counter.
- **Fix:** None. Taking the call for a move forward would ignore a reset after each restart. The new counter would have to cover only the old block, and then continue with the old counter, which changes the stored sequence and backups.
- **Cost:** None.
- **Test:** `TestUncommittedSetvalInsideAStoppedGatewaysBlockRepeatsNoValue` in `internal/gateway`, an expected failure
