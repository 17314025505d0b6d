# K1058: FOR SHARE with a change of the catalog always fails with 40001

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A transaction with `FOR SHARE` and `CREATE TABLE`, `ALTER`, `TRUNCATE`, `LOCK TABLE` or `setval` failed at every commit, without any other session.
- **Cause:** Such a commit converts its increments to puts, and did so with the empty increment that stands for a shared lock. The check of that lock took the put for another writer's.
- **Fix:** No commit converts an empty increment. The references of foreign keys stay increments in the same way, and no longer conflict with other references.
- **Rejected:** Skipping the check for converted keys would make a sharer fail all other sharers.
- **Cost:** None.
- **Test:** `TestSharedLockCommitsWithAChangeOfTheCatalog` in `internal/integration/isolation`.
