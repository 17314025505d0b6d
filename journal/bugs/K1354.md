# K1354: A migration stops a subscription that omits inserts or updates

Status: open

- **Found by:** the review of the fix of [K1353](K1353.md).
- **Symptom:** After an unpublished insert or update, a rewrite on both sides stops the subscription, and the table is unreadable until `REFRESH PUBLICATION WITH (copy_data = false)`. So does an archive whose publisher has more than 8,388,608 rows.
- **Cause:** The comparison requires each row of the publisher here. It cannot tell an unpublished update from a conversion.
- **Tried:** The comparison of K1353 covers only removed rows. Omitting the comparison would bring back [K1343](K1343.md).
- **Test:** `TestWideningAfterAnUnpublishedUpdateDoesNotStop` in `internal/integration/subscription`.
