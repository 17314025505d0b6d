# K50: A failed build takes other connections' writes with it

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** The column of a failing `ADD COLUMN ... CHECK` could be written during the build, and then vanished. `CREATE UNIQUE INDEX IF NOT EXISTS` reported an index that was then removed.
- **Cause:** The column committed before the constraint was validated, and the failure dropped it. A view on it prevented even that.
- **Fix:** Only a transaction that adds nothing but indexes and constraints commits before its build. Any other builds first, under the lock of K1. `IF NOT EXISTS` completes the build of an invalid index before it succeeds.
- **Cost:** The writers of the table waited while `ADD COLUMN` with a constraint checked its rows, until the fix of K167.
- **Test:** `TestColumnOfAFailingConstraintIsNeverVisible` and `TestCreateIndexIfNotExistsReportsOnlyAValidIndex` in `internal/integration/ddl`
