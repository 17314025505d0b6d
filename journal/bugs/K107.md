# K107: tessel.locks fails when one region has very many locks

Status: fixed

- **Found by:** independent testing
- **Symptom:** The list of one region's locks exceeded the limit of a message.
- **Cause:** A response ended only between regions, and the gateway collected all rows first.
- **Fix:** Stores list locks in pages of 4,096, and the table streams them.
- **Cost:** Without `ORDER BY`, the rows are no longer in key order. The case was not run again at its original size.
- **Test:** `TestLocksOfOneRegionAreListedInPages` in `internal/integration/memory`
