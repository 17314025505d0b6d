# K1140: A key that is converted while its publication is missing doubles a subscriber's rows

Status: fixed

- **Found by:** reading the fix of [K1034](K1034.md)
- **Symptom:** A publication is dropped, a transaction converts a table's key and runs further statements, and the publication is created again. If the table has partitions, a filter or references, the stream has deletes with the old keys and inserts with the new ones. A subscriber that has run the same conversion matches none of the deletes.
- **Cause:** The statement keeps the converted rows apart from later writes only if the table is published at that time.
- **Fix:** The statement also keeps them apart if the cluster has a slot, for which it asks the meta group. Otherwise it records that it has not. A slot that begins between that statement and its commit then ends there with 55000, unless a truncation can replace the rows.
- **Rejected:** A second copy for every such conversion would double its time for those without a feed.
- **Cost:** In a cluster with a slot, a conversion of a key in a transaction block copies an unpublished table twice. One optional field in the record of a rewrite, which earlier releases ignore.
- **Test:** `TestConversionWhileAPublicationIsMissingIsOmitted` and `TestConversionBeforeAnySlotAndPublicationEndsTheStream` in `internal/integration/changefeed`. `TestRandomChangesKeepASubscriberEqual` no longer avoids the case.
