# K590: A foreign key stays valid although a data loss or a repair has left orphans

Status: fixed

- **Found by:** abandoning a node of a cluster of real processes, on 0.3.0
- **Symptom:** After `accept_data_loss`, 270 rows had no parent. `convalidated` was true, so `VALIDATE CONSTRAINT` did nothing. No query result was wrong, because the planner does not rely on foreign keys.
- **Cause:** The acceptance and the repair of a region checked only what concerns one table.
- **Fix:** Both make each foreign key from or to the table `NOT VALID`, and say so. They cannot validate it, because its other table may still be unreadable.
- **Cost:** One `VALIDATE CONSTRAINT` for each key, also if no row was lost. New rows are checked meanwhile.
- **Test:** `TestAcceptedDataLossInvalidatesForeignKeys` and `TestRepairInvalidatesForeignKeys` in `internal/integration/recovery`.
