# K1369: Two sizes of a backup have no bound

Status: open

- **Found by:** reading, during the fixes of [K1363](K1363.md) and [K1367](K1367.md). Neither was reproduced.
- **Symptom:** A full backup's manifest is one JSON value with an entry for each 4 MiB of rows, outside the memory pool. A restore that takes the definitions above 9/8 of their limit uses up the reserve of partition policies.
- **Tried:** Nothing yet. Paging the manifest changes the format of backups.
- **Test:** None.
