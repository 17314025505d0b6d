// Package storage opens the one Pebble database of a meta node or store, and divides its keys among their owners.
//
// Raft logs, applied data and the records of column segments share one write-ahead log. After a crash,
// the database holds a prefix of the committed batches that includes every synced one. So one fsync
// serves all regions, and a write needs no sync of its own if it may be lost together with all later
// ones. Separate databases would need a sync for each such dependency.
//
// Corruption ends the process, so that the other replicas answer.
package storage
