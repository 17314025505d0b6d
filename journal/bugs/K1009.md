# K1009: A waiter skips a moved row whose old key is reused

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** One transaction changed a row's primary key and put another row at the old key, as a swap of two positions does. A statement that waited for the row reported no row. The search of a parent's `DELETE` missed the child in the same way, and left an orphan.
- **Cause:** The deletion of a moved row has a mark, at which a waiter is rerun. The write buffer keeps one mutation for each key, so the later put replaced the deletion and its mark. The waiter saw an ordinary update. The mark was also missed if the key was absent, but later transactions had inserted and deleted another row there: only the newest deletion was read.
- **Fix:** The buffer keeps the first removal of a key on every later mutation (`Mutation.EarlierRemoval`), and a put stores it in the upper bits of its version's first byte, staged or not. A lock of a query searches the history after its snapshot whether or not the key has a row. So a row that one transaction deletes and inserts again is now skipped, as in PostgreSQL. Otherwise a `WITH` could archive the old row and delete the new one (K1002).
- **Rejected:** A marked deletion under a neighboring key needs no new format, but change feeds and backups would see it. One mark for both removals would fail waiters that PostgreSQL lets pass.
- **Cost:** An addition to format 5: one flag of a mutation and two bits of a version. Such a put is one byte longer in the log.
- **Test:** `reinserted_row_test.go` in `internal/integration/isolation`.
