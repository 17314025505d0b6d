# K185: A schema change waits for a failing move, and reaches its timeout

Status: fixed

- **Found by:** `TestFailover`, seed 28
- **Symptom:** After a stalled disk, `CREATE INDEX` waited 3 s for the split of its region, and then reached its statement timeout of 5 s. In 46 traced runs, 7 schema changes took over 3 s.
- **Cause:** A move or a leader transfer to a failed store was retried until meta noticed the failure (3 s), or for 10 s in a partial partition, and kept its region reserved. A split then also waited for the removal of that move's learner. And the split, which is only an optimization, could take all of the statement's time. [K187](K187.md) probably supplied the other 2 s; the failed run left no trace.
- **Fix:** An operator whose step has failed for 100 ms ends when a split waits for its region. A split removes a leftover learner itself. A statement waits for its split for at most a quarter of its remaining time.
- **Cost:** An interrupted automatic operator starts again after 2 s, and a forced one at once. With a short statement timeout, a new table may share a region until it has grown.
- **Test:** `TestFailingMoveDoesNotDelaySchemaChange` and `TestSlowSplitDoesNotUseUpStatementTimeout` in `internal/integration/ddl`
