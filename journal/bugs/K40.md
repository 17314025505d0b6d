# K40: `TestFailover` fails in some seeds

Status: fixed

- **Found by:** the tests of `4dbd9b3`, which has added row locks and guards
- **Symptom:** About 2 of 32 seeds made a client wait over 1.5 s at first, 1 of 512 at that commit, and 1 of the first 100 after its port.
- **Cause:** The failover takes up to 0.7 s. A writer of a contended, guarded row needs several attempts besides, and each waited for the catalog after any schema change, and behind late writes on busy connections.
- **Fix:** A statement waits for the table locks only after a drain of its own tables, senders that wake together share a write, and a store whose owner is silent asks its standby. [The journal](../contended-failover.md) has the figures. With the bounds unchanged, 460 new seeds passed, and so did 215 with the worst delays and bursts; the longest wait of those was 1.41 s.
- **Cost:** One yield for each write on a connection with several open calls. Nothing bounds the attempts' delays, so a rare seed can still exceed the bound: that is [K34](K34.md).
- **Test:** `TestFailover` in `internal/simulation`; `TestStatementDoesNotListTableLocksAfterAChangeOfAnotherTable` in `internal/integration/ddl`; `TestStoreThatIsCutOffFromItsOwnerAsksItsStandby` in `internal/txn/outcome`

## New seeds

Each ran once, as a replay, with the bounds unchanged, on the head of the branch at that time: seven commits from `9ecd29cc` to `c9a5d418`. The code of 0.3.0 changed further after those.

| Test | Seeds | Failures |
| --- | --- | --- |
| `TestFailover` | 1,100 | 1, at `9ecd29cc`: a wait of 2.57 s. A partition had delayed a request for a row lock until after its owner had finished, so the lock stayed for its lease. It has been fixed, and none of the 500 seeds since has failed. |
| `TestAbandonment` | 627 | 0. The first 200 still allowed [K361](K361.md). |
| `TestAbandonmentWithLoss` | 1,200 | 0 |
| `TestSimulation` | 420 | 0. One of CI's own seeds found [K431](K431.md). |
