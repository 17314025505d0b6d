# K1059: False deadlocks and waits of upserts on unique indexes

Status: partly fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** Two upserts that write their rows in the same order fail with 40P01 if the arbiter is a unique index. An open reference to a unique column makes upserts of its parent wait.
- **Cause:** `InsertRows` locks the entries of all rows ahead, and `lockConflictingRow` waits for the first row while it holds the later entries. `findConflict` locks exclusively the entry that references lock.
- **Fix:** Before `lockRowOfEntry` waits, it releases all keys that the statement has not written. That ends the deadlock.
- **Tried:** Nothing yet for the reference, which needs a search that does not lock an existing entry exclusively.
- **Test:** `upsert_wait_test.go` in `internal/integration/isolation`. That of the reference is expected to fail.
