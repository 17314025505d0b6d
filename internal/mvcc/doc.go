// Package mvcc is a store's multi-version row store and the state machine of its data regions.
//
// It holds three kinds of records, all addressed by row key so that they follow splits and merges:
//
//   - Versions, keyed by (key, commit_ts): a complete row or a deletion.
//   - Locks: the mutations of transactions between prewrite and resolution. They live in memory and
//     are stored only for restarts and Raft snapshots: one record per prewrite, or the newest inline.
//   - Outcomes, keyed by (primary key, start_ts): committed at commit_ts, or rolled back. That of a
//     batch grows by decisions about some of its members until it is closed.
//
// The inserts of a large statement skip the locks: see staging.go.
//
// The commands of a region's log change these records, with results that depend only on the log.
// The leader's check of a prewrite, its filters of keys and the replicas' caches save Pebble reads, but never change a result.
//
// A Snapshot has each prewritten row either as a lock or as a version. The reader looks up the
// outcomes of the locks and turns those that committed at or before its timestamp into patches,
// which override the stored rows:
//
//	snapshot, err := engine.NewSnapshot(readTS, spans)
//	patches, err := snapshot.Views[0].BuildPatches(outcomes)
//	iterator.Reset(&snapshot.Views[0], span, patches, false)
//
// The package sends no messages. The caller passes the read barrier before it takes a Snapshot.
package mvcc
