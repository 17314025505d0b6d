# L8: A transaction commits on a row whose lock it has lost

Status: partly fixed

- **Found by:** an independent review of the manual's caveats.
- **Symptom:** After a stall of its gateway, a transaction committed past the row's new holder, which then got 40001. If it had only skipped the row in an `UPDATE` or `DELETE`, both committed.
- **Cause:** A prewrite says that its writer has had the row lock, not who that is, so it passes any holder. A row that failed its recheck stayed locked, but nothing verified it.
- **Fix:** A skipped row is written back unchanged, as `FOR UPDATE` does. A check of locks returns the mode of a competing holder, and fails the transaction on it. The commit runs that check if the locks are older than 0.5 s, the shortest time in which a store gives up on a gateway. Sharers always run it. Safety does not rest on that time: the prewrite still checks each row's version, so two holders never both commit.
- **Rejected:** The owner's ID in each prewrite would be exact, but lengthens the log entry of every payment, and the batch merges the increments of several owners. A check at every commit adds a round trip while a hot row is held. Failing on any loss, even if nobody has used the row, would abort all open transactions of a gateway after a stall, to no gain. Two sharers still both commit, as they do with intact locks.
- **Remains:** Locks are still lost when their gateway is silent, so two transactions can get one key of `ON CONFLICT DO NOTHING RETURNING`. Only one commits.
- **Why no fix exists:** A gateway returns the key to its client and then sends nothing for a time T. Until T has passed, the rest of the cluster receives the same messages whether it has crashed or is paused.
  If it has crashed, the key must be granted again within some bound. So it is also granted again in each run in which a pause exceeds that bound, and the first result cannot be recalled.
  A replicated lock changes nothing, because it needs the same expiry. PostgreSQL has this case too, when it ends the session of a client that is cut off.
- **Not done:** A new leader could wait 2.5 s instead of 0.5 s for a silent gateway, as it does otherwise. That only moves the bound, and each failure of a machine with a store and a gateway would stop writes for 2 s longer.
- **Cost:** One more round trip at the commit of a transaction that has held an exclusive lock for over 0.5 s. A statement that waits for a row and then skips it now writes a version, so its transaction has something to commit.
- **Test:** `lost_lock_test.go` in `internal/integration/isolation`. `TestStalledGatewayKeepsTheKeyThatItHasReturned` there is an expected failure.
