# K147: A table with an unavailable region cannot be dropped

Status: open

- **Found by:** independent testing of transactions
- **Symptom:** `DROP`, `TRUNCATE` and `ALTER TABLE` time out while a region of the table has no majority. They succeeded in 0.1.0.
- **Cause:** The fix of K1 finds the commits in flight by their locks in the table's regions.
- **Fix:** None yet. Skipping an unavailable region would let a commit that has prewritten there follow the change, which is K1 and loses data. A fix must find such commits through their primary keys.
- **Cost:** None.
- **Test:** `TestTableWithoutAMajorityCanBeDropped` in `internal/gateway`, an expected failure
