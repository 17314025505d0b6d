// Package catalog stores the definitions of tables, views, sequences and roles as
// versioned data, caches them exactly, and orders their changes against the writers of rows.
//
// # The cache
//
// Every transaction that changes the catalog also writes one version key, with a
// timestamp between its start and its commit as the value. Such transactions therefore
// conflict with each other, and the version names the whole catalog. Once it holds its locks,
// the transaction raises the cluster's catalog watermark to its version, or if it is not below that, to a new timestamp. The
// oracle sends the watermark with every timestamp. Were it raised before the prewrite,
// a change that cannot reach the catalog's region would invalidate every cache.
//
// A cached snapshot of version V, read at R, is the catalog at every T >= R for
// which the watermark is still V. Suppose that another change C committed in (R, T].
// C raised the watermark before it asked for its commit timestamp, so before T was
// issued, and hence its version is below V. But then C started before V committed and
// committed after it, which the conflict on the version key forbids.
//
// After a failed change, the watermark W is no version. Every change that commits under W held its locks
// before W was raised. So once a gateway has received W and then finds no lock on the version key, the
// catalog that it reads next is exact for as long as the watermark is W.
//
// So a statement reads no catalog key, except while a change is in flight or when
// it reads an older time. It then reads the version key at T. Leases would instead
// delay every change by their duration, and stop all statements whenever the
// catalog's region has no leader.
//
// # Changes and writers
//
// A transaction that has written a table under one definition commits below the change that
// replaces the definition, or not at all. Comparing the definitions at the writer's oracle
// timestamp is not enough, because the region of its primary key may raise the commit
// timestamp by any amount. Each side therefore announces itself and then looks for the other:
//
//	Change                                      Writer
//	1. Locks the table (TableLock).             1. Prewrites its rows.
//	2. Raises the watermark to a new timestamp. 2. Takes a timestamp, and with it the watermark.
//	3. Waits until the table's rows have no     3. Fails if the observation of that watermark has
//	   locks of older transactions.                a lock on the table, or if the table has
//	4. Prewrites, which extends the lock.          another definition after the observation.
//	5. Fails if the lock of step 1 has expired. 4. Commits.
//	6. Takes a timestamp and commits.
//
// If the writer's watermark is below that of the change's step 2, its rows were locked before that step
// ended. The change waits for its outcome, and takes a higher timestamp afterwards. Otherwise the
// observation began after step 1. It lists the table locks twice, and then reads the definitions. By step 5,
// each of lock, extension and new definition is there before the previous one goes, so the writer
// finds one, unless the change has failed. While the watermark stays the same, the writer sends no message.
//
// So no writer commits between the change's step 3 and its commit. A change that has read rows
// before step 3 also asks the stores whether the table was written since (CheckReads), so a migration that
// copies or computes rows cannot lose a concurrent write. Its rerun keeps the lock, and so succeeds.
//
// A change that builds an index or constraint before step 1 holds a lock on no table meanwhile (ExcludeChanges).
// That only keeps other changes from failing it, and the argument above does not rely on it.
package catalog
