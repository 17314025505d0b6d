# L13: The plan decides some side effects

Status: fixed

- **Found by:** a review of the costs in [the order of side effects](../side-effect-order.md)
- **Symptom:** If a column owned one sequence and its default named another, `nextval` of the first beside `currval(pg_get_serial_sequence(...))` in a condition was accepted, although the plan decides its result. An uncorrelated subquery or `WITH` item ran `nextval`, and set `currval`, although no row needed it.
- **Cause:** The binder guessed the function's result from the column's default. Every uncorrelated subquery ran before its query.
- **Fix:** The binder and the function share one look-up of the owned sequence. A use of a subquery with a side effect in a list of outputs becomes a stateful call, which runs it once. Such a `WITH` item is stored at its first read.
- **Why this is safe now:** Lazy subqueries caused K287, K289, K291, K305 and K307, because they changed the order of two calls, or moved a join's work to each row. The binder now refuses the statements in which that order matters. Conditions, keys and the right inputs of joins still read a parameter, so their plans are unchanged. A subquery that they use runs first, as for PostgreSQL's index scans.
- **Rejected:** Running the subquery first, and restoring `currval` if it was unused: the gap would stay, and detecting the use is the same work.
- **Cost:** A list with such a subquery is evaluated at the gateway, like one with `nextval` itself; not timed.
- **Test:** `TestSubqueryWithNextvalRunsOnceIfARowNeedsIt`, which replaces `TestUnneededSubqueryWithNextvalLeavesOneGap`, and `TestSerialSequenceIsTheOneThatItsColumnOwns` in `internal/sql/sqltest`. `TestAcceptedSideEffectsMatchPostgreSQL` now also compares the sequences after a subquery with `LIMIT 0`.
