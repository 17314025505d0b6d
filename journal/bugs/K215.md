# K215: Running gateways keep a schema change that was lost with an abandoned store

Status: fixed

- **Found by:** a search for the cause of K191 elsewhere
- **Symptom:** The catalog resumed without an `ADD COLUMN`. A gateway that had cached the column still acknowledged values for it.
- **Cause:** The cached version still equaled meta's watermark.
- **Fix:** Meta raises the watermark when a region of the catalog enters a new timeline.
- **Failed attempts:** Raising it to the timestamp limit. That is in the future, so a schema change in the next 750 ms would not have raised it again.
- **Cost:** None.
- **Test:** `TestGatewaysForgetSchemaChangeOfAbandonedStore` in `internal/gateway`
