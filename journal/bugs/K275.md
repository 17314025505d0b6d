# K275: EXPLAIN exhausts a gateway

Status: fixed

- **Found by:** independent testing of the limits
- **Symptom:** `EXPLAIN` of a query that used a literal of 2 MB 1,500 times took a gateway of a cluster with a limit of 1 GiB above 2.5 GiB.
- **Cause:** The plan shares the constant, but its text repeats it, and was not charged.
- **Fix:** Each expression node and each line is charged to the pool when it is formatted.
- **Cost:** An `EXPLAIN` whose text exceeds about half of the free pool fails with 53200.
- **Test:** `TestExplainIsChargedForEachUseOfAConstant` in `internal/integration/memory`
