# K149: All statements fail while the catalog has no majority after a schema change

Status: open

- **Found by:** a chaos run
- **Symptom:** If the catalog's region loses its majority during a schema change or up to 2 s after it, or a gateway starts meanwhile, statements on all tables fail with 58000.
- **Cause:** The gateway knows that the schema may have changed, but not how.
- **Fix:** None. [catalog-cache.md](../catalog-cache.md) describes a design for running gateways; a new gateway has no copy of the catalog at all. The change may have committed and been acknowledged, and only the lost region has its outcome, so an answer from the older catalog could show a dropped table or ignore a `REVOKE`.
- **Failed attempt:** On paper, the table locks of K1 as the list of changed tables. They are in the lost region too, and a change of roles or views takes none. So the list would have to reach meta with each watermark, which gateways of 0.2.0 do not send.
- **Cost:** None.
- **Test:** `TestTablesAnswerIfTheCatalogLosesItsMajorityDuringAChange` in `internal/integration/recovery`
