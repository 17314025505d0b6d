// Package catalog stores the definitions of tables, views, sequences and roles as
// versioned data, and caches them exactly. Package tablelock orders their changes against the writers of rows.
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
// catalog's region has no leader. A gateway that cannot read that region copies the cache of another one.
package catalog
