// Package catalog stores the definitions of tables, views, sequences and roles as
// versioned data, caches them exactly, and orders their changes against the writers of rows.
//
// # The cache
//
// Every transaction that changes the catalog also writes one version key. Such transactions
// therefore conflict with each other, and the version names the whole catalog. Once it holds its
// locks, the transaction takes a new timestamp and raises the cluster's catalog watermark to it.
// Only then does it ask for its commit timestamp. The oracle sends the watermark with every timestamp.
//
// A gateway that receives a new watermark W takes an observation: it lists the catalog's locks, and
// then reads the catalog at a new timestamp R. Every change with a watermark up to W had its locks
// before that. So if the version key had no lock, all of them have ended by R, and any other
// change raises the watermark above W before it commits. The snapshot is then the catalog at every
// T >= R for which the watermark is still W.
//
// So a statement reads no catalog key, except the version key while a change is in flight or when it reads an
// older time. Only writers wait for an observation. Leases would instead delay every change by their duration, and stop all statements whenever
// the catalog's region has no leader.
//
// # Changes and writers
//
// A transaction that has written a table under one definition commits below the commit timestamp
// of the change that replaces the definition, or not at all. Comparing the definitions at the
// writer's oracle timestamp is not enough: the region of its primary key may raise the commit
// timestamp by any amount. Each side therefore announces itself and then looks for the other:
//
//	Change (CommitChange)                    Writer (CheckWrites)
//	1. Locks the table (TableLocks).         1. Prewrites its rows.
//	2. Raises the watermark.                 2. Takes a timestamp, and with it the watermark.
//	3. Waits until the table's rows have     3. Fails if the observation of that watermark has
//	   no locks of older transactions.          a lock on the table, or another definition.
//	4. Prewrites the new definition.         4. Commits.
//	5. Fails if the table lock has expired.
//	6. Takes a timestamp and commits.
//
// If the writer's step 2 precedes the end of the change's step 2, its rows were locked by then. The
// change waits for its outcome, and takes a higher timestamp afterwards. Otherwise the writer's
// observation began after the table lock was placed. It looks at the table lock, the lock on the
// definition and the committed definition, in this order. By step 5, each of them is there before the
// one before it goes, so the observation finds one, unless the change has failed.
//
// No writer therefore commits between the change's step 3 and its commit. A change that has read the
// table before step 3 also asks the stores whether it was written since, so a migration that copies
// a table or a column cannot lose a concurrent write.
//
// While the watermark stays the same, the writer's check takes two atomic loads and sends no message.
package catalog
