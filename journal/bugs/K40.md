# K40: `TestFailover` fails in some seeds

Status: fixed

- **Found by:** the tests of `4dbd9b3`, which has added row locks and guards
- **Symptom:** About 2 of 32 seeds made a client wait over 1.5 s at first, 1 of 512 at that commit, and 1 of the first 100 after its port.
- **Cause:** The failover takes up to 0.7 s. A writer of a contended, guarded row needs several attempts besides, and each waited for the catalog after any schema change, and behind late writes on busy connections.
- **Fix:** A statement waits for the table locks only after a drain of its own tables, senders that wake together share a write, and a store whose owner is silent asks its standby. [The journal](../contended-failover.md) has the figures. With the bounds unchanged, 460 new seeds passed, and so did 215 with the worst delays and bursts; the longest wait of those was 1.41 s.
- **Cost:** One yield for each write on a connection with several open calls. Nothing bounds the attempts' delays, so a rare seed can still exceed the bound: that is [K34](K34.md).
- **Test:** `TestFailover` in `internal/simulation`; `TestStatementDoesNotListTableLocksAfterAChangeOfAnotherTable` in `internal/integration/ddl`; `TestStoreThatIsCutOffFromItsOwnerAsksItsStandby` in `internal/txn/outcome`
