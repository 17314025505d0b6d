# K1028: A table or partition that gets its rows outside the stream is missed

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A partition that appeared before the copy, or was attached with rows, was missing in the state `streaming`. So were the writes while a table had left its publication, the `TRUNCATE` of a partition, and the values of a rewrite.
- **Cause:** A new table was noticed only by its first change, and pgoutput sends nothing for the others.
- **Fix:** The subscription stores each table's rows of the publisher's catalog, and compares them before it applies what it has received. [The design](../subscription-continuity.md) has the rules. `TRUNCATE` and `REFRESH PUBLICATION` copy a table again.
- **Cost:** One more connection, and a catalog query at most every 20 ms, which adds as much lag. Some schema changes that were silent now need `REFRESH PUBLICATION`. [K1130](K1130.md) followed.
- **Test:** `TestGeneratedAdministration`, `TestTableThatAppearsBeforeTheCopyStops` and `TestMaintenanceAndEqualMigrationsDoNotStop` in `internal/integration/subscription`.
