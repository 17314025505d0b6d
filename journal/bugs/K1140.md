# K1140: A key that is converted while its publication is missing doubles a subscriber's rows

Status: open

- **Found by:** reading the fix of [K1034](K1034.md)
- **Symptom:** A publication is dropped, a transaction converts a table's key and runs further statements, and the publication is created again. If the table has partitions, a filter or references, the stream has deletes with the old keys and inserts with the new ones. A subscriber that has run the same conversion matches none of the deletes.
- **Cause:** The statement keeps the converted rows apart from later writes only if the table is published at that time.
- **Considered:** A second copy for every such conversion would double its time for those without a feed. The session could instead keep one whenever a slot exists, but it does not know the slots, which are in the meta group.
- **Workaround:** Convert while the table is published, or outside of a transaction block.
- **Test:** `TestConversionWhileAPublicationIsMissingIsOmitted` in `internal/integration/changefeed`, an expected failure.
