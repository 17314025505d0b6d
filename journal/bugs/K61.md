# K61: ALTER TABLE removes another object than in PostgreSQL

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** `DROP CONSTRAINT` dropped an index from `CREATE INDEX`, or another check than its generated name denotes in PostgreSQL. A `DROP` action removed what its statement had just added.
- **Cause:** Every index counted as a constraint. A check was named after the position of its definition, not the columns of its expression. Actions ran as written.
- **Fix:** Only the index of a key constraint is a constraint, also for `ON CONFLICT`. Names are generated and shortened by PostgreSQL's rules, and `CREATE TABLE` merges repeated keys. Drops run first, except one that can only refer to an addition of its statement, which worked before.
- **Cost:** Existing constraints keep their names. A script that relies on a name which only 0.1.0 generates must change.
- **Test:** `TestIndexIsNotAConstraint`, `TestGeneratedConstraintNames` and `TestAlterTableDropsBeforeItAdds` in `internal/integration/ddl`
