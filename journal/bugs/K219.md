# K219: A pipeline sees its own new constraint as unfinished

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** After `SET NOT NULL` in one pipeline, an insert of NULL fails with 23514, not 23502, and the catalogs list a check. After `CREATE UNIQUE INDEX`, the duplicate of an older row fails only at the commit. If the pipeline then deletes the older row or drops the index, it does not fail at all.
- **Cause:** Since the fix of K88, a constraint is pending until its transaction commits. K188 and K236 cover the cases that changed data.
- **Fix:** That of [K246](K246.md) completes the index before the table is used. The catalogs and `GROUP BY` take the transaction's own definitions as built, and a pending `NOT NULL` reports 23502 to every writer.
- **Check:** Of 369 random pipelines, one had another result than in PostgreSQL 15, against 18 of 176 in 0.2.0. It has two errors, and the later one comes first because it occurs in a Parse message.
- **Cost:** That of K246.
- **Test:** `TestPipelineReportsViolationOfItsNotNull`, `TestPipelineSeesItsConstraintsAsValid` and `TestPipelineUsesItsOwnPendingConstraints` in `internal/integration/isolation`
