# K67: 23505 names an index that is not unique

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** The second of two inserts of one primary key named an ordinary index as the violated constraint.
- **Cause:** The commit reported whichever key a store rejected first.
- **Fix:** It reads which inserted keys exist, and reports the first by table, with the primary key before the indexes.
- **Cost:** That of K12.
- **Test:** `TestDuplicateKeyAtCommitNamesTheFirstUniqueConstraint` in `internal/integration/isolation`
