# K149: All statements fail while the catalog has no majority after a schema change

Status: partly fixed

- **Found by:** a chaos run
- **Symptom:** If the catalog's region loses its majority during a schema change or up to 2 s after it, or a gateway starts meanwhile, statements on all tables fail with 58000.
- **Cause:** The gateway knows that the schema may have changed, but not how.
- **Fix:** A cached catalog and a lock snapshot are facts about timestamps and watermarks, so a gateway whose read has waited 200 ms copies both from any gateway that has current ones. The gateway of a change loads it right after the commit. That covers a gateway that starts, and the 2 s. It also loads the locks right after a table lock has raised the watermark, which left a window of 1 s, also for a change that was rolled back.
- **Still open:** No gateway has a current copy: the majority was lost between the raise of the watermark and that load, or all gateways have restarted. The change may have committed, and only the lost region has its outcome, so an answer from the older catalog could show a dropped table or ignore a `REVOKE`. [catalog-cache.md](../catalog-cache.md) has the design that would serve the untouched tables, and why it was not built.
- **Failed attempt:** On paper, the table locks of K1 as the list of changed tables. They are in the lost region too, and a change of roles or views takes none. So the list would have to reach meta with each watermark, which gateways of 0.2.0 do not send.
- **Not built:** The gateway of a change in doubt knows both possible catalogs, so the others could serve what is equal in both. But names, views, privileges, system tables and functions such as `to_regclass` all read a snapshot without a way to fail, and a missed one is a wrong result. The window is that of one commit.
- **Cost:** A timer and a context for each read that misses the cache. A change loads the catalog at once instead of at the next statement, and a table lock the list of locks.
- **Test:** `TestGatewaysCopyTheCatalogWhileItHasNoMajority`, `TestGatewayUsesNoCopyFromBeforeTheLastChange`, `TestTablesAnswerIfTheCatalogLosesItsMajorityAfterATableLock`, and the expected failure `TestTablesAnswerIfTheCatalogLosesItsMajorityDuringAChange` in `internal/integration/recovery`
