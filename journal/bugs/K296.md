# K296: Values repeat after a setval inside an unreachable gateway's block

Status: fixed

- **Found by:** the author of the fix of [K227](K227.md), in a Go test
- **Symptom:** A gateway has returned 1 from its block of 1 to 32, and is cut off from meta while a transaction calls `setval(10)`. It comes back and returns 2 to 21 before the commit. Then 11 to 21 are returned again.
- **Cause:** The gateway misses the call that ends its block.
- **Fix:** If values still count as used after that call, `setval` stores a lower bound for the counter, in a transaction of its own, and raises the catalog watermark. A statement needs a timestamp, which brings the watermark, so its gateway reads the bound before `nextval`. A pipeline that began at an older spare timestamp is rerun. Bounds of replaced counters are deleted in the background.
- **Replaced:** Gateways now hold no blocks, and the bounds are gone ([sequences.md](../sequences.md)).
- **Rejected:** A catalog change of its own would conflict with the caller's transaction. A second call at the commit can miss the gateway again. Ending all blocks at each new watermark would leave gaps after every schema change.
- **Cost:** A `setval` that goes back by less than 65,536 values, and not to the first one, makes one more commit and one more write in meta. It took 45 to 65 ms, against 41 to 46 ms in 0.2.1 (three runs each, shared machine). Each gateway scans a new system table once for each watermark. Gateways of 0.2.0 and 0.2.1 ignore the bound, and still have the bug.
- **Cost in availability:** The raised watermark opens the 2 s of [K149](K149.md), also if the `setval` is rolled back. Independent testing of the fix paused two of the catalog's stores just after one: 12 of 12 statements on another table timed out, and none in 0.2.1. Storing the bound only if a gateway has not answered would narrow this. It was rejected on paper, because meta's answers omit a stopping or replaced gateway that is not live, which could then repeat values.
- **Checked:** A dead gateway's lock on the table of bounds delays no commit, because a reader waits for no writer. In a Go test, an insert after an abandoned lock and a new watermark did not wait.
- **Test:** `TestUncommittedSetvalInsideAnUnreachableGatewaysBlockRepeatsNoValue`, `TestWriteOnlyPipelineAfterAnUnseenSetvalRepeatsNoValue` and `TestSetvalDeterminesTheNextValueAfterAnUnseenOneRollsBack` in `internal/integration/isolation`. On processes with a paused gateway, 0.2.1 repeated 11 values in each of three runs; now none.
