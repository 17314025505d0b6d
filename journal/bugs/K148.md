# K148: A failed schema change disables the catalog cache

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** For 10 to 20 s after a refused `ALTER TABLE`, every statement needed the catalog's region. An open migration then failed with 40001.
- **Cause:** The table lock of K1 raises the watermark. The cache was valid only while its version equaled the watermark, so a timer committed an empty change.
- **Fix:** The timer and the empty change are gone. A gateway that finds no lock on the version key trusts its cache until the watermark rises, and every change now makes it rise.
- **Cost:** One more timestamp for each change, and one more look-up of locks on each gateway after it.
- **Test:** `TestFailedChangeDoesNotFailTheNextOne` and `TestTablesAnswerWithoutTheCatalogAfterAFailedChange` in `internal/integration/ddl`
