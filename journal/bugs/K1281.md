# K1281: Each store of a saturated triple gets the point reads of all three

Status: fixed

- **Found by:** a review of the [reactions to slowness](../reactions-to-slowness.md)
- **Symptom:** 5,000 reads of a store with slow pings caused 8,848 hedges to its partners, which were slow too.
- **Cause:** A small hedge needed no credit if its store was stalled, and a saturated store always looks so.
- **Fix:** It also needs a credit if the partner is stalled, or has taken 60 ms for such a hedge in the last second.
- **Cost:** A stall within 1 s of a late hedge is covered only for a tenth of the reads, after the first 32.
- **Test:** `TestSlowReplicasGetFewHedgesOfAStalledStore` in `internal/routing`
