# K1356: A conversion misses a pending row that only the archive keeps

Status: fixed

- **Found by:** the review of the fix of [K1353](K1353.md).
- **Symptom:** The publication omits deletes or truncations. A row is written and removed on the publisher while the subscription is behind, and `ALTER ... TYPE ... USING` then converts the values on both sides, to a type that accepts the pending change, such as `numeric` without a limit. The row arrives afterwards and stays unconverted, in the state `streaming`.
- **Cause:** The publisher no longer has the row, so no comparison shows the conversion. Its catalog does not record `USING`.
- **Tried:** Requiring equal tables finds it, but stops each archive after any rewrite ([K1353](K1353.md)).
- **Fix:** This side knows its own `USING` (`Column.ConversionVersion`, also in each partition). After one, a change of such a table is applied only if it has the publisher's new type, and the publisher has rewritten the table. Otherwise the subscription stops. A cast through `text` is no conversion, because a pending value is read so too. Nor is a cast to the new type or to a wider one: independent testing found a stop at `TYPE bigint USING a::int8`.
- **Cost:** An archive stops at a write between the conversion here and that on the publisher, also if a `USING` has changed no value. Convert the publisher first.
- **Test:** `TestConversionReachesAPendingRowThatThePublisherHasRemoved`, `TestConversionReachesAPendingRowOfAPartition` and `TestArchiveAppliesTheChangesThatFollowAConversion` in `internal/integration/subscription`.
