# K472: A table rotation fails payments that write their tables in both orders

Status: fixed

- **Found by:** a measurement of migrations beside 12 clients, before 0.3.0
- **Symptom:** Each rotation by rename gave two payments 40001.
- **Cause:** An open writer of the table waited for a row of a writer that the rotation had stopped, until the drain timed out.
- **Fix:** The drain spreads to the tables of the stopped writers. [table-locks.md](../table-locks.md#payments-that-write-their-tables-in-both-orders) has the options.
- **Test:** `TestMigrationsFailNoPaymentThatWritesItsTablesInEitherOrder` in `internal/integration/ddl`
