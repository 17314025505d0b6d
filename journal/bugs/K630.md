# K630: Statements beside schema changes fail with "context canceled"

Status: fixed

- **Found by:** a run on 483 machines with the history workload beside the ledger
- **Symptom:** 29 transfers on healthy gateways failed with XX000, in bursts of up to 17. No release had this bug.
- **Cause:** With the fix of [K149](K149.md), a read of the catalog that takes over 200 ms is canceled once the cache has its snapshot. The reader then searched the cache again. If the next schema change had raised the watermark in between, it found nothing and returned its own cancellation. This was found by reading the code, and reproduced in a unit test.
- **Fix:** The reader returns the snapshot that ended its read, which stays the catalog at that timestamp.
- **Cost:** None.
- **Test:** `TestReadThatTheCacheHasEndedSucceedsAfterTheWatermarkRises` in `internal/sql/catalog`
