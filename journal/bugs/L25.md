# L25: A deadlock with a table lock or a session-level advisory lock lasts until a timeout

Status: fixed

- **Found by:** an independent review of the manual's caveats.
- **Symptom:** Two sessions waited forever if one waited for an advisory lock and the other for a table lock, or for a row while it held a session-level lock.
- **Cause:** There were two searches, one among row locks and one among advisory leases, and table locks were in neither.
- **Fix:** [One graph](../deadlock-search.md). The search among leases runs only while a gateway of 0.5.1 or earlier answers. The first version deleted it, and a tester then found an endless deadlock between two releases.
- **Test:** `TestDeadlockOfAnyTwoKindsOfLockHasOneVictim` in `internal/integration/isolation`. The two releases were checked only on real processes.
