// Package catalog stores the definitions of tables, views, sequences and roles as
// versioned data, and caches them exactly.
//
// Every transaction that changes the catalog also writes one version key, with its
// own start timestamp as the value. Such transactions therefore conflict with each
// other, and the version names the whole catalog. Once it holds its locks, the
// transaction raises the cluster's catalog watermark to its start timestamp. The
// oracle sends the watermark with every timestamp. Were it raised before the prewrite,
// a change that cannot reach the catalog's region would invalidate every cache.
//
// A cached snapshot of version V, read at R, is the catalog at every T >= R for
// which the watermark is still V. Suppose that another change C committed in (R, T].
// C raised the watermark before it asked for its commit timestamp, so before T was
// issued, and hence C started before V did. But then C started before V committed and
// committed after it, which the conflict on the version key forbids.
//
// So a statement reads no catalog key, except while a change is in flight or when
// it reads an older time. It then reads the version key at T. Leases would instead
// delay every change by their duration, and stop all statements whenever the
// catalog's region has no leader.
package catalog
