# K1124: A migration drops the new rows of a partition that was detached after its read

Status: fixed

- **Found by:** independent testing of the fixes of K1012 and K1123. The code before them has it too.
- **Symptom:** A transaction archived a partitioned table. Others inserted a row and detached its partition. The first one's `DROP` or `TRUNCATE` of that table committed, and the row was in no table.
- **Cause:** The check of early reads expanded a read of the parent by the partitions of the committing catalog only.
- **Fix:** It adds the partitions of the read's own catalog that still exist, or whose name does. A read of a parent is recorded once for each catalog, because a second read may find a new partition.
- **Rejected:** Adding dropped partitions too. Each expiry would then fail a migration that fills a table.
- **Cost:** One more entry for each change of the catalog between a transaction's reads of a parent.
- **Test:** `TestArchivingKeepsTheRowsOfAPartitionThatIsDetachedAfterItsRead` in `internal/integration/ddl`.
