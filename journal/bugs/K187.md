# K187: A schema change waits for the leftover locks of a decided transaction

Status: fixed

- **Found by:** traces of the slow statements of `TestFailover`
- **Symptom:** `CREATE INDEX` and `DROP INDEX` took 2.6 s, also while no node had failed.
- **Cause:** A lock stays when its resolution is lost, or precedes a canceled prewrite. Writers remove such a lock when they meet it. A schema change only polled for it, until the sweeper removed it at its expiry.
- **Fix:** A store that finds locks for that poll resolves those whose transactions have an outcome.
- **Cost:** One look-up of outcomes for each poll that finds a lock.
- **Test:** `TestSchemaChangeDoesNotWaitForLocksOfDecidedTransaction` in `internal/integration/ddl`
