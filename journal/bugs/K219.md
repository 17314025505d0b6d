# K219: A pipeline sees its own new constraint as unfinished

Status: open

- **Found by:** independent testing of the fixes
- **Symptom:** After `SET NOT NULL` in one pipeline, an insert of NULL fails with 23514, not 23502, and the catalogs list a check. After `CREATE UNIQUE INDEX`, the duplicate of an older row fails only at the commit. Nothing wrong is stored.
- **Cause:** Since the fix of K88, a constraint is pending until its transaction commits. K188 and K236 cover the cases that changed data.
- **Fix:** None yet.
- **Cost:** None.
- **Test:** `TestPipelineReportsViolationOfItsNotNull` in `internal/gateway`, an expected failure
