# K1011: A new DEFAULT partition commits rows of a concurrent partition

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A transaction created the default partition and filled it, while another created a range for one of its rows. A lookup missed the row, and its primary key could repeat.
- **Cause:** `Rebase` added a new partition if its bound overlapped none. A default partition overlaps only another default, although its values depend on all siblings.
- **Fix:** A new default partition is rebased only if each sibling had the same bound before. Otherwise the transaction is rerun, or fails with 40001.
- **Rejected:** Requiring an equal set of siblings would fail an import whenever a policy drops a partition, which takes no value from the default.
- **Cost:** None outside of that conflict.
- **Test:** `TestNewDefaultPartitionKeepsNoRowOfAConcurrentPartition` in `internal/integration/partitions`.
