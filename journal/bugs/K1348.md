# K1348: A subscription misses the truncation of a new partition

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** A table was attached empty, written and truncated while the subscription was behind; or one transaction created, wrote and truncated a partition. The rows stayed here.
- **Cause:** A new leaf without pages needed no check. PostgreSQL truncates a table of the same transaction in place, so that leaves no new file either.
- **Fix:** An attached leaf without pages is compared unless it has its first file. A leaf is also compared if the stream has a change of it in the transaction that may have attached it.
- **Rejected:** Comparing every new partition: the table would be unreadable for a moment each day, and throughout a backlog.
- **Cost:** Such a partition is read on both sides. One that is created empty and written later is not.
- **Test:** `TestOmittedChangeOfANewPartitionStops` in `internal/integration/subscription`.
