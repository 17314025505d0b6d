# K440: After a repair, an index returns a row that its table lacks

Status: fixed

- **Found by:** independent testing of `verify`
- **Symptom:** `tessel verify --repair --region R --source S` chose a replica without a row. A query that read only an index still returned the row, until the next `verify`. If the source lacked an entry, a query by the index missed a row, and a unique index accepted a duplicate.
- **Cause:** The repair ended the dispute, and only told the operator to compare the indexes.
- **Fix:** The end of the dispute is the last step. Before it, the repair compares the indexes of each table with a part in the region, and marks those that differ. Disputed regions that share an indexed table wait for each other, since a comparison would read any replica of the others. An older snapshot has a catalog without the marks, so the descriptor gets a `repair_fence`, which refuses it, except the named snapshots that were compared too and match. The regions of a marked index refuse its entries to every earlier snapshot, also if a plain `verify` has marked it, and after it is rebuilt or dropped. A table with a damaged unique index refuses new rows, and `SET (accept_data_loss)` builds its damaged indexes again.
- **Rejected:** Disabling the indexes first and enabling them after a comparison, which turns look-ups into scans and stops writes also after a repair from a good replica. Ignoring in the planner each index that the newest catalog has marked, which a paused or cut-off gateway does not know. The abandonment's `min_read_timestamp`, which would end every named snapshot at each repair.
- **Cost:** The region stays disputed while its indexed tables are read once, and once more for each named snapshot. Its unnamed history is unreadable afterwards. About 200 lines; none deleted.
- **Test:** `TestRepairDisablesIndexesThatDiffer`, `TestRegionsOfAnIndexedTableServeAfterTheLastRepair` and `TestInterruptedRepairShowsNoDifferenceBetweenTableAndIndex`; `TestRepairFromReplicaWithoutRowDisablesIndex` on processes
