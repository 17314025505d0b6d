# K85: Queries within the limits fail at the transport's 256 MiB

Status: fixed

- **Found by:** independent testing of queries
- **Symptom:** `ORDER BY` with a large `LIMIT` gave XX000, and a scan of a transaction's own 280 MB gave 58000.
- **Cause:** A top-N has no output until its end, so its page never filled. A request carried all of the transaction's writes for its store.
- **Fix:** A page ends when its top-N holds eight times the page size. A request covers only the keys of 4 MiB of writes. A coordinator leaves the pages that do not fit to a further request.
- **Cost:** A top-N of over 32 MiB on one store sends more rows to the gateway.
- **Test:** `TestTopNThatExceedsAPageTakesSeveral` and `TestScanSendsTheWritesOfItsTransactionInParts` in `internal/integration/memory`
