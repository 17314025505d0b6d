# K1060: False 40001 or 23505

Status: partly fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Fixed:** A rolled-back import that refused inserts ([K1102](K1102.md)), and `currval` in a rerun ([K1152](K1152.md)).
- **Still open:** A restored partition of a table without a primary key can have the hidden keys of a sibling that was created before the restore. An `UPDATE` that moves a row between the two fails with 23505.
- **Cause:** By reading: the restore raises the counter only for later keys, and a moved row keeps its key. It should get a new one.
- **Tried:** Nothing yet.
- **Test:** None for the open part.
