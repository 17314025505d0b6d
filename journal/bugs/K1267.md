# K1267: A query with little memory fails on segments, and not on the row store

Status: fixed

- **Found by:** independent testing of the limit on dictionaries. Release 0.5.1 has it too.
- **Symptom:** With 23 MB for the query, `count(DISTINCT a)` beside concatenations over six partitions of 80,000 rows failed with 53200, for the results of its expressions.
- **Cause:** The rows that were written since a segment was built came as one batch, however many they were, and each expression holds its results for a whole batch. So it failed only right after a load into a table that had segments.
- **Fix:** A scan filters and delivers the overlay and the patches 4,096 rows at a time, as it does blocks and the row store.
- **Measured:** On real processes, the first query after the load failed in 4 of 4 runs of 0.5.2, and now in none of 4. Without a scan before the load, 0.5.2 passed too.
- **Test:** `TestLargeOverlayIsFilteredAndDeliveredInBatches` in `internal/scan`.
