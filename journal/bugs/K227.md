# K227: Values repeat after a setval inside a stopped gateway's block

Status: fixed

- **Found by:** the author of the fix of [K140](K140.md)
- **Symptom:** A gateway returns 1 from its block of 1 to 32, and stops. A transaction calls `setval(31)`, and another connection gets 33 before it commits. Then 33 is returned again, as in 0.1.0.
- **Cause:** Only that gateway knew how much of the block was used, so the call counts as a move back, which starts a new counter.
- **Fix:** The new counter alone covers only the values that were reserved at the call. A later block is reserved in both counters, in one transaction. This applies to a true move back too, so values that others reserve before its commit are skipped.
- **Cost:** The stored sequence has a new field, a backup has both counters, and such a block writes two keys. A gateway of 0.2.0 ignores the field, and still has the bug. Speed was not measured.
- **Rejected:** Taking the call for a move forward would ignore a reset after each restart. So would a gateway of 0.2.0, if the new field named the new counter and not the old one.
- **Not covered:** A gateway that the call has not reached is [K296](K296.md). A move back to the first value, or by 65,536 values or more, asks no gateway, so each can use the rest of its block until the commit.
- **Test:** `TestUncommittedSetvalInsideAStoppedGatewaysBlockRepeatsNoValue` and `TestValuesDrawnAfterABackwardSetvalAreUnique` in `internal/integration/isolation`. On processes, 1,500 random transactions with `setval`, other sessions' `nextval` and killed gateways repeated no value; 0.2.0 failed 133 checks.
