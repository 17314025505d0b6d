# K229: A migration with a build fails with XX000 beside transfers

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `ADD COLUMN` and `CREATE INDEX` in one transaction failed with "not in ascending key order" while clients wrote a few rows of two regions. Nothing was committed.
- **Cause:** The fix of K167 listed a changed key once for its versions and once for each committed lock, and the response's decoder refuses a repeated key.
- **Fix:** The store lists each key once.
- **Cost:** None.
- **Test:** None: stores no longer list changed keys, since a migration holds a table lock.
