// Package tablelock orders schema changes against the transactions that write rows.
//
// A schema change locks its table from its statement to its commit. A writer commits only if every table
// that it has used is unlocked and unchanged. A transaction that has not written waits for nothing.
//
// # Safety
//
// A lock is the prewrite of a transaction that never commits. So it is replicated, its gateway extends
// it, and the lock resolver removes it after that gateway has failed. Each side announces itself and then looks for the other:
//
//	Holder                                      Writer
//	1. Prewrites the lock.                      1. Prewrites its rows.
//	2. Raises the catalog watermark, and        2. Takes a timestamp W, and with it the watermark.
//	   takes a timestamp H.                     3. Fails if the lock snapshot of that watermark has a
//	3. Waits until no row has a lock older         lock on a table, or if the table has changed
//	   than H, or until H + CommitCheckValidity.   after the lock snapshot.
//	4. Reads and writes, above that time.       4. Commits at W + CommitCheckValidity or below,
//	5. Prewrites, which extends the lock.          or returns to step 2.
//	6. Fails if the lock has expired.
//	7. Takes a timestamp and commits.
//
// If the writer's watermark is below the holder's, its rows were locked before H, and W is below H. Either
// condition of the holder's step 3 then puts the writer's commit below step 4. That step covers all tables, because a
// writer need not have a lock in a table that it has used. Otherwise the lock snapshot began after the holder's step 1. It
// lists the table locks twice, and then reads the definitions. By step 6, each of lock, extension and new
// definition is there before the previous one goes, so the writer finds one, unless the holder has
// failed. While the watermark stays the same, the writer sends no message.
//
// # Progress
//
// The lock alone would fail each open writer of the table. So the holder first prewrites an intent, which stops
// only new writers, and asks the gateways until the open ones have ended, or none has for a timeout. The intent spreads to the
// tables in which stopped writers hold rows, because the open ones may need those. Safety depends on none of that.
//
// A holder locks each table whose rows it writes, so it needs no row locks, and it does not wait for a writer that waits for it.
//
// # Several holders
//
// The intent of a table excludes its other holders. A change is also a writer of the tables that it has used and not locked, so
// its commit takes the writer's steps for those. All changes write the version key of the catalog, so they commit one after the other.
// Each is first moved past its predecessors, which fails unless their footprints are compatible. Definition locks make a
// change wait for a holder instead, and they are in the search for deadlocks.
package tablelock
