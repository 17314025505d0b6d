// Package segment keeps compressed column copies of a store's rows, and keeps
// them current under writes.
//
// A Segment covers one key span of one table. Its layers are immutable, and hold the rows
// at the timestamp S: a base, less its deleted rows, and a small delta of other rows. Its
// overlay holds every version that the store has applied since. For a read at T >= S,
//
//	rows(T) = layers, overridden by each key's newest overlay version at or below T,
//	          overridden by the reader's patches
//
// The layers are a copy of what had been applied, not of what had committed, so they
// are built without a read barrier. A transaction that committed below S but was
// still locked reaches readers as a patch until it is applied, and through the
// overlay afterwards. For that, a reader must list segments after it has taken
// its view.
//
// The overlay holds copies of the versions, so MVCC garbage collection does not
// affect it. Each version is decoded and located in the layers once. When an overlay
// has grown, a new segment replaces the old one, without Pebble: with the same base and a
// new delta, or with a new base once the delta has grown too.
//
// Memory caches whole columns of layers. A Reader takes the blocks of other columns from
// the layer's file, one at a time.
//
// Segments are independent of regions: small neighbors share one, and splits and merges do not touch them. They
// lose the span that a Raft snapshot or a replica removal changes. Where a
// segment is missing, newer than T or unreadable, the caller reads the row store instead.
//
// Segments survive a restart. A layer is an immutable file. Everything else is in the
// store's Pebble database, and so shares its fate in a crash or on an old disk: the
// file's checksums, the overlay as of the last checkpoint, and a journal of later
// changes, each written in the batch that makes the change. Finding the changes in the
// row store instead would read all of it, because random keys touch every block.
//
// Lock order: overlay.mutex or Store.mutex, Table.mutex, then any one of the others.
package segment
