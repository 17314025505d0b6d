# K1020: A change of type alters stored literals, and validates no CHECK

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** In Tokyo, `DEFAULT '2026-01-01'` of a `timestamptz` became 31 December as a `date`, and so did a check. After `int` to `bigint`, rows violated a valid check on `to_hex`.
- **Cause:** Stored SQL is text, whose untyped literals take their type from the column. The decision to skip the rewrite asked for indexes and generated columns, but not for checks.
- **Fix:** `planner.PinLiterals` binds each expression under both types, and gives a cast to each literal whose type would change. A date or time is converted like the rows. A widening scans the rows for each check that reads the column.
- **Rejected:** PostgreSQL's cast to `timestamptz` alone leaves a default that depends on the zone of each session. A cast on every literal would change the text of definitions that are not affected, which `ATTACH` compares. A rewrite in place of the scan would copy each table with `CHECK (amount > 0)`.
- **Cost:** Such a widening blocks writers for one scan. As in PostgreSQL, a change of type fails if a literal of the old type no longer fits, as `DEFAULT '5'` from `text` to `int`.
- **Test:** `TestSchemaChangesInEachLayout` in `internal/sql/sqltest`.
