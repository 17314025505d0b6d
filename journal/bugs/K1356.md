# K1356: A conversion misses a pending row that only the archive keeps

Status: open

- **Found by:** the review of the fix of [K1353](K1353.md).
- **Symptom:** The publication omits deletes or truncations. A row is written and removed on the publisher while the subscription is behind, and `ALTER ... TYPE ... USING` then converts the values on both sides, to a type that accepts the pending change, such as `numeric` without a limit. The row arrives afterwards and stays unconverted, in the state `streaming`.
- **Cause:** The publisher no longer has the row, so no comparison shows the conversion. Its catalog does not record `USING`.
- **Tried:** Requiring equal tables finds it, but stops each archive after any rewrite ([K1353](K1353.md)).
- **Workaround:** Let the subscription catch up before a conversion.
- **Test:** `TestConversionReachesAPendingRowThatThePublisherHasRemoved` in `internal/integration/subscription`.
