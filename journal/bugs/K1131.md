# K1131: A newer pg_dump writes a subscription that does not restore

Status: fixed

- **Found by:** a run of the subscription tests with the programs of PostgreSQL 18.
- **Symptom:** The dumped `CREATE SUBSCRIPTION` failed with 0A000 for `run_as_owner = true`.
- **Cause:** `pg_dump` writes that option for a server of version 15, and it was not among the accepted ones.
- **Fix:** It is accepted: every subscription then ran as its owner. Since [K1038](K1038.md), both values are accepted, and rows are applied as the table's owner.
- **Test:** `TestStatementsRefuseBadInputAndLeaveNoSlot` in `internal/integration/subscription`.
