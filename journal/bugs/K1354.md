# K1354: A migration stops a subscription that omits inserts or updates

Status: partly fixed

- **Found by:** the review of the fix of [K1353](K1353.md).
- **Symptom:** After an unpublished insert or update, a rewrite on both sides stops the subscription, and the table is unreadable until `REFRESH PUBLICATION WITH (copy_data = false)`. So does an archive whose publisher has more than 8,388,608 rows.
- **Cause:** The comparison requires each row of the publisher here. It cannot tell an unpublished update from a conversion.
- **Fix:** Without inserts, each row here must be on the publisher. The publisher keeps its sorted hashes in a cursor `WITH HOLD`, which is merged with the sorted hashes here, so the size has no limit.
- **Still open:** The stop after an unpublished update. No exact fix exists: `UPDATE ... SET fee = fee * 100` followed by a widening leaves the same stream and rows as `TYPE bigint USING fee * 100`.
- **Tried:** Comparing only the keys once the publisher's statistics count an update of the table. It was built and removed: one update, even one that was rolled back, then hides each later conversion, which brings back [K1343](K1343.md). It also had to wait 12 s for the statistics before each stop.
- **Test:** `TestWideningAfterAnUnpublishedInsertDoesNotStop`, `TestEachRowOfALargeArchiveIsCompared`, and the expected failure `TestWideningAfterAnUnpublishedUpdateDoesNotStop` in `internal/integration/subscription`.
