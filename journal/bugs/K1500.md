# K1500: A dump has a `CHECK` whose `ALTER TABLE` fails, and does not load

Status: fixed

- **Found by:** a tester, with `pg_dump` beside schema changes: 1 of 87 dumps, and 3 of 3 with a slow check.
- **Symptom:** A dump that began while a lone `ADD CHECK` or `SET NOT NULL` scanned the rows had the constraint as a valid one. If a row violated it, the `ALTER TABLE` failed, and so did the load, with 23514.
- **Cause:** An online build commits its definition as invalid first. `pg_dump` omits an invalid index, but writes an invalid check, whose definition PostgreSQL would end with `NOT VALID`.
- **Fix:** An unfinished check has `pg_constraint.conislocal = false` and no row in `pg_description`, so `pg_dump` writes neither it nor its comment. That includes one that release 0.1.0 has left, which backups omit too.
- **Other options:**
  - Append `NOT VALID`: the dump then has a constraint that never existed, and Tessel refuses to load it.
  - Omit the row from `pg_constraint` and `relchecks`: writes obey the check and its name is taken, for 40 s after the loss of its gateway too, and no query would show why. The overdraft check of the ledger workload and the tests of abandoned builds read that row.
- **Cost:** The row has `conislocal = false` with `coninhcount = 0`, unlike a row of PostgreSQL. A tool that reads the schema without `pg_dump` still sees the check, with `convalidated = false`.
- **Test:** `TestDumpLacksUnfinishedChecks` in `internal/integration/protocol`.
