// Package advisory implements PostgreSQL's advisory locks for a whole cluster.
//
// A lock is a committed row that lists its holders, so it outlasts the failure of any store. Each session with
// locks has a lease, which is a row too, and renews it every second. A holder whose lease row is absent holds nothing.
//
// # Safety
//
// A session takes a lock in a transaction that writes the lock's row, so two that conflict cannot both commit. To pass a
// holder whose lease has expired, that transaction deletes the lease, which conflicts with its renewal. The ID of a lease
// is never used again. A paused gateway may not know that yet, so each commit of a holder calls CheckCommit: it commits
// below the end of its lease, and so below the snapshot of the next holder, or fails.
//
// # Contention
//
// A gateway runs one transaction at a time for each lock, with the changes of all its sessions that have waited for that row.
// A renewal writes only the lease, and a session with other locks changes only the rows of locks, so contention delays no renewal.
//
// # Waiting
//
// A waiter polls the lock's row. So that waiters take turns, and only one of them polls, they first take a row lock of the SQL
// transaction on another key. That lock alone would not do: it is lost with its leader.
// Grants and waits are also recorded as session locks of package txn, for its search for deadlocks and for monitoring.
package advisory
