# K594: A forwarded append gives a voter the address of another store

Status: fixed

- **Found by:** the simulation, seed 55565169, as a query that failed with 58000
- **Symptom:** A replica sent all messages for one voter to the wrong store, until its own restart. As the leader it never replicated to that voter, so one more failure stopped the region. As a follower it passed no barrier.
- **Cause:** A follower forwards a stalled leader's entries in the leader's name. A receiver that had missed the move which added that leader took the forwarder's node for the leader's, and kept it when it applied the move. It also checked the fence of the wrong node.
- **Fix:** A forwarded append has its own kind of envelope, and is dropped unless the receiver knows the leader.
- **Cost:** While that leader stalls, such a follower cannot help the other's barrier.
- **Test:** `TestForwardedAppendOfUnknownLeaderLeavesItReachable` in `internal/replication`.
