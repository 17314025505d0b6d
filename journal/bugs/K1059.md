# K1059: False deadlocks and waits of upserts on unique indexes

Status: open

- **Found by:** independent testing of 0.4.0.
- **Symptom:** Two upserts that write their rows in the same order fail with 40P01 if the arbiter is a unique index. An open reference to a unique column makes upserts of its parent wait.
- **Cause:** `InsertRows` locks the entries of all rows ahead, and `lockConflictingRow` waits for the first row while it holds the later entries. `findConflict` locks exclusively the entry that references lock.
- **Tried:** Nothing yet. The first needs the later entries released before any wait. The second needs a search that does not lock an existing entry exclusively.
- **Test:** `upsert_wait_test.go` in `internal/integration/isolation`, expected to fail.
