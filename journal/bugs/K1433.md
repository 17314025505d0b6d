# K1433: A staged statement at REPEATABLE READ is rerun without progress

Status: fixed

- **Found by:** a tester of staged changes, on release 0.5.2 and without a fault.
- **Symptom:** A large `UPDATE` at `REPEATABLE READ`, sent whole, was rerun 40 times in 60 s beside 32 writers of single rows, and blocked them each time. Two such statements on one table reran each other until their timeouts, after one concurrent commit.
- **Cause:** A rerun makes progress because it keeps the row locks of the failed attempt. A staged change has given up its row lock, and is discarded with its attempt, so the waiting writers changed the rows again.
  With two statements, the locks of the last, unstaged rows were out of order: the other statement lost the deadlock, and the wait for it failed the survivor's snapshot, although no row had changed.
  Release 0.5.1 committed those two, but has the first symptom.
- **Fix, two statements:** A rerun that postpones its conflicts fails only if one of its locked rows has changed, which is the condition of the first attempt. It used to fail after any wait.
  On a gateway that was 5 ms further from the stores, the survivor still never got the rows: the victim's rerun staged them again first, the remainder of [K1303](K1303.md). A victim with staged rows now waits for 16 ms, and twice as long each further time, up to 2 s.
- **Fix, other writers:** After three attempts that have staged changes and then conflicted, the transaction stages no update or deletion until the end of its pipeline. The fourth attempt collects the locks, and the fifth commits.
  If they do not fit in memory, the client gets 40001, as PostgreSQL gives at the first conflict.
- **Rejected:**
  - No staging from the first rerun on. A statement of millions of rows would then fail after one concurrent commit, which a staged rerun survives.
  - 40001 after a few reruns, for any size. An unstaged transaction commits there, so the threshold would change the result.
  - Releasing the locks of the unstaged rows, so that no deadlock arises. They are what lets a statement of any size get past a few hot rows.
  - A table lock for the rerun. It stops the writers of all other rows, and its holder fails at another's staged change ([L36](L36.md)).
  - Keeping the failed attempt's staging as a lock, which would work at any size. The stores would have to accept a second pending version of a key, which changes the state machine.
- **Cost:** The last attempts take the memory of an unstaged statement, on the gateway and in the stores' row locks.
- **Test:** `staged_rerun_test.go` in `internal/integration/isolation`.
