// Package segment keeps compressed column copies of a store's rows, and keeps
// them current under writes.
//
// A Segment covers one key span of one table. Its base is an immutable set of
// rows that all committed at or before the timestamp S. Its overlay holds every
// version that the store has applied since. For a read at T >= S,
//
//	rows(T) = base, overridden by each key's newest overlay version at or below T,
//	          overridden by the reader's patches
//
// The base is a copy of what had been applied, not of what had committed, so it
// is built without a read barrier. A transaction that committed below S but was
// still locked reaches readers as a patch until it is applied, and through the
// overlay afterwards. For that, a reader must list segments after it has taken
// its view.
//
// The overlay holds copies of the versions, so MVCC garbage collection does not
// affect it. Each version is decoded and located in the base once. When an overlay
// has grown, the segment is rebuilt from its base and overlay, without Pebble.
//
// Segments are independent of regions: splits and merges do not touch them. They
// lose the span that a Raft snapshot or a replica removal changes. Where a
// segment is missing, newer than T or unreadable, the caller reads the row store instead.
//
// Segments survive a restart. A base is an immutable file. Everything else is in the
// store's Pebble database, and so shares its fate in a crash or on an old disk: the
// file's checksums, the overlay as of the last checkpoint, and a journal of later
// changes, each written in the batch that makes the change. Finding the changes in the
// row store instead would read all of it, because random keys touch every block.
//
// Lock order: overlay.mutex or Store.mutex, Table.mutex, then any one of the others.
package segment
