# K1161: After a repair, the continuous backup and the slots keep the rows of the replaced replica

Status: fixed

- **Found by:** independent testing of 0.5.0, in 2 of 2 runs. The slot was a lead of that report.
- **Symptom:** A full backup had read a replica that lacked 100 of 1,000 rows. After `verify --repair` the backup stayed `running`, and a restore to a later time had 900 rows.
- **Cause:** A repair changes rows without a commit, so no reader of changes learns of it. Only the fence for indexes ended those readers, and a table without indexes got none.
- **Fix:** Each repair sets `ReadFence.min_change_timestamp`, which refuses the changes after any earlier timestamp. Fencing all snapshots was rejected: the history of a table without indexes is whole after its repair, and reads of the past may use it. A new full backup in the same log was rejected too, because a restore to a time between the repair and that backup would still be wrong.
- **Cost:** One more field in the descriptor. After each repair of a disputed region, the operator starts the backup and the slots again, as for an indexed table.
- **Test:** `TestRepairOfTableWithoutIndexEndsContinuousBackup` in `internal/integration/backup`, and `TestRepairOfTableWithoutIndexEndsStream` in `internal/integration/changefeed`.
