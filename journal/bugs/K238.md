# K238: An unused `setval` subquery still runs

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** `(SELECT setval(...))` resets the sequence in an untaken `CASE` branch over several rows, or in the select list of a query without rows. `SELECT nextval('s'), (SELECT currval('s'))` runs the subquery first. 0.1.0 does the same.
- **Cause:** The compiler of batch expressions evaluated the constant results of a `CASE`, and the list of an `IN`, beforehand. Outside `CASE` and `COALESCE`, an InitPlan ran before its query.
- **First fix:** As in PostgreSQL, every InitPlan with a stateful call runs at its first use, also one that stores the rows of a `WITH` item. A reference to it is itself a stateful call, so the optimizer keeps its position. Stores cannot run a subquery, so one that only reads the state, as in `batch = (SELECT currval('s'))`, still runs before its query if no side effect precedes it. So does a `WITH` item in `FROM`.
- **Second fix:** A subquery with a side effect in the only condition without columns runs first, as in PostgreSQL's one-time filter. 0.2.1 ran `coalesce((SELECT nextval('s')), 0) > 0` after the key bound `id = (SELECT currval('s'))`, a regression from 0.2.0. It applies only where the InitPlans would otherwise be lazy. With [K313](K313.md), 421 of 5,322 generated statements became right and none became wrong.
- **What those left open:** If a condition reads an InitPlan with a side effect, or a join has a side effect and another stateful part, the plan would decide the first use. The InitPlans then run before the query, in their written order, as in 0.2.0. Lazy ones there caused [K287](K287.md), [K289](K289.md), [K291](K291.md), [K305](K305.md) and [K307](K307.md). PostgreSQL also reorders conditions by cost, so in `nextval('s') > 0 AND n = (SELECT currval('s'))` it runs the subquery first, as 0.2.0 did. Tessel follows the written order. The reads of a setting that [K313](K313.md) leaves are also open.
- **Failed attempts:** Leaving the only stateful subquery of a statement lazy in a condition made 56 generated statements right. But it then skipped calls that PostgreSQL makes, as in `n < (SELECT nextval('s')) AND n < 0`, and a skipped `setval` can repeat keys. A selective scan of 200,000 wide rows took over 100 ms instead of 3. Running the subqueries of `WHERE` before those of the select list was undone after independent testing of the fixes found two regressions from 0.2.1: one after `OR` ran before the first row had skipped it, and an aggregate whose subquery stayed lazy could not spill.
- **Their cost:** A condition with a subquery that follows a side effect is evaluated at the gateway. Key ranges still apply. Beside another stateful call, rows pass one at a time until the subquery has run, which costs an `INSERT` about 0.2 ms each.
- **Fix:** The binder refuses these statements with 0A000, and the earlier fixes are deleted; see [the order of side effects](../side-effect-order.md), which has the cost.
- **Test:** `TestUnorderedSideEffectsAreRefusedAndChangeNothing`, `TestAcceptedSideEffectsMatchPostgreSQL` and `TestStatefulCallsInSubqueries` in `internal/sql/sqltest`
