# K20: Parsing, planning and write buffers are in no budget

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** 100 clients with long `IN` lists or `INSERT` statements took the gateway past twice its limit. So could a large load into a table with indexes.
- **Cause:** Messages, syntax trees, plans, prepared statements, samples and index builds were not counted, writes were counted at a fraction of their memory, and the budgets added up to 90% of the limit. Stores accepted the locks of any number of large commits.
- **Fix:** One pool holds all of them on a gateway. Text is charged by an estimate before it is parsed, and large work waits for an admission. Planning charges the views, defaults and checks that it expands, and the cache bounds the plans that are larger than their text suggests. Go's soft limit follows the memory that C code holds. A store delays or refuses large prewrites beyond half of its memory. The first attempt still reached 2,058 MiB, because each idle session kept its last syntax tree for `pg_stat_activity`.
- **Cost:** With a limit of 1,024 MiB, all 300 statements of either kind succeed, at 907 and 987 MiB. The estimates are upper bounds: at that limit, 900,000 constants or a `CASE` of 100,000 branches get 53200. Nodes set aside 160 MiB, and use one core for each 160 MiB. Speed was not measured.
- **Test:** `TestStatementThatThePoolCannotHoldIsRefusedBeforeItIsParsed`, `TestMessageThatThePoolCannotHoldFailsOnlyItsStatement`, `TestPreparedStatementsHoldMemoryUntilTheyAreClosed`, `TestPlanningIsChargedForTheViewsThatItExpands` and `TestTransactionThatAStoreCannotHoldIsRolledBack` in `internal/integration/memory`
