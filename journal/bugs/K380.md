# K380: A join that keeps the order of a key cannot spill

Status: fixed

- **Found by:** a comparison of 0.2.2 with the restored join planner
- **Symptom:** With 1.5 million payments, 120,000 bank rows keyed by their reference and a budget of 75 MiB, `... WHERE NOT EXISTS (...) ORDER BY reference` fails with 53200. 0.2.2 answered in 0.6 s by lookups while the tables had no statistics, and failed too once they had.
- **Cause:** The ordered scan replaces the sort, and a Grace join loses that order, so the join did not spill. Nor did a join without an equality, a `NOT IN`, the rows of one key in an outer, semi or anti join, a lookup join or an `Apply`. The planner relied on its estimates to avoid them.
- **Fix:** Every join loads its right input through one function that can spill. The left rows get numbers, by which a sort restores their order. What partitioning cannot divide runs in blocks of right rows, with one mark for each left row. A broadcast that is too large always becomes such a join.
- **Not chosen:** A cost for the memory of ordered joins. A cached plan does not know the budget, and an estimate can be wrong.
- **Cost:** The query takes 0.25 to 0.57 s with statistics (three runs on shared cores). A spilled join returns no row until it has read both inputs. A join in blocks reads its left rows once for each block.
- **Test:** `TestEveryJoinSpills` in `internal/exec`; `TestJoinsInTheOrderOfAKeySpill` in `internal/sql/sqltest`
