# K266: A query misses its transaction's increment of a deleted or moved row

Status: fixed

- **Found by:** independent testing of transactions
- **Symptom:** At `READ COMMITTED`, a transaction incremented a row, and another deleted it or changed its key. A look-up through an index then returned no row, or lacked the increment. The commit failed.
- **Cause:** The check of a statement's snapshot against the buffered writes skipped increments.
- **Fix:** It checks them too, as the commit of a transaction that has read does. The statement then causes a rerun, or fails with 40001.
- **Cost:** A read after only increments of its table makes one more request. Speed was not measured.
- **Test:** `TestQueryNeverMissesAnIncrementOfItsTransaction` in `internal/integration/isolation`
