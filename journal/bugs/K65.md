# K65: A transaction's increments are applied in another order

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** Two increments of one row caused a false overflow, or hid one.
- **Cause:** They were summed like those of different transactions, with the positive amounts first.
- **Fix:** They are chained in their order, shortened to the steps to the highest and the lowest running sum and to the total. A statement that reads its row also reports an overflow itself.
- **Cost:** None known.
- **Test:** `TestOwnIncrementsApplyInTheirOrder` in `internal/integration/isolation`, `TestChainedDeltasEqualSequentialOnes` in `internal/rowcodec`
