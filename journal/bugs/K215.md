# K215: Running gateways keep a schema change that was lost with an abandoned store

Status: fixed

- **Found by:** a search for the cause of K191 elsewhere
- **Symptom:** The catalog resumed without an `ADD COLUMN`. A gateway that had cached the column still acknowledged values for it. After a lost `TRUNCATE`, garbage collection deleted the rows of the table, later ones too.
- **Cause:** The cached version still equaled meta's watermark, and meta kept the dropped span.
- **Fix:** Meta raises the watermark when a region of the catalog enters a new timeline, and forgets its drops. The catalog repeats those that it still has (K206).
- **Failed attempts:** Raising it to the timestamp limit. That is in the future, so a schema change in the next 750 ms would not have raised it again.
- **Cost:** A dropped table whose deletion was in progress may keep some of its space. So does one that 0.1.0 dropped and had not yet collected, since the catalog has no record of it.
- **Final fix:** Both now follow from the record of the abandonment; see [the rule](../abandonment.md).
- **Test:** `TestGatewaysForgetSchemaChangeOfAbandonedStore` and `TestLostTruncationDeletesNoLaterRow` in `internal/integration`
