# L25: A deadlock with a table lock or a session-level advisory lock lasts until a timeout

Status: fixed

- **Found by:** an independent review of the manual's caveats.
- **Symptom:** Two sessions waited forever if one waited for an advisory lock and the other for a table lock, or for a row while it held a session-level lock.
- **Cause:** There were two searches, one among row locks and one among advisory leases, and table locks were in neither.
- **Fix:** [One graph](../deadlock-search.md). The search among leases is deleted.
- **Cost:** While a gateway of 0.5.1 or earlier runs, a deadlock of advisory locks between its sessions and those of a newer one is not found.
- **Test:** `TestDeadlockOfAnyTwoKindsOfLockHasOneVictim` in `internal/integration/isolation`.
