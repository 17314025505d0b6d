# K1059: False deadlocks and waits of upserts on unique indexes

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** Two upserts that write their rows in the same order fail with 40P01 if the arbiter is a unique index. An open reference to a unique column makes upserts of its parent wait.
- **Cause:** `InsertRows` locks the entries of all rows ahead, and `lockConflictingRow` waits for the first row while it holds the later entries. `findConflict` locks exclusively the entry that references lock.
- **Fix:** Before `lockRowOfEntry` waits, it releases all keys that the statement has not written. That ends the deadlock.
  An insert that finds an entry busy asks for it as a reference does. If it gets that lock and the entry exists, it uses the entry and releases the lock.
- **Rejected:** Keeping that lock. If the upsert then changed the value, its exclusive lock would not wait for younger references.
- **Cost:** One more request before a wait for the entry of a unique index.
- **Test:** `upsert_wait_test.go` in `internal/integration/isolation`.
