# K1165: A partition cannot be accepted after a lost `ADD COLUMN`

Status: fixed

- **Found by:** independent testing of 0.5.0, in 4 of 4 runs.
- **Symptom:** `accept_data_loss` failed with 42809 "cannot add column to a partition".
- **Cause:** The acceptance skips the lost column IDs, and `checkInheritedParts` took the higher counter for a new column.
- **Fix:** It looks for a new column.
- **Cost:** None.
- **Test:** `TestPartitionWithLostColumnIsAccepted` in `internal/integration/recovery`.
