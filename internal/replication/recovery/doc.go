// Package recovery decides when a replica whose disk may have lost synced writes can count in quorums again.
// A Machine holds that state for one replica; it performs no I/O and has no timeout. A Disk holds the proofs of one node.
//
// Suppose that A and B commit an entry while C lags, and A then restarts on a disk from before the entry. If A
// voted for C, the entry would be lost. A cannot see the loss in its own data, and B may be unreachable for any
// time, so A waits for a report of the term and the log end of every other voter. It then abstains in the highest
// reported term, and votes only for logs that reach each reported end, until it has applied that far itself.
//
// A needs no report if it has a proof that its disk holds all that it has promised:
//
//   - The sync counter: A copies the count of its syncs to memory that outlives the process but not the boot, and the
//     disk has reached that count. This covers a crash of the process.
//   - The shutdown marker: the disk has the record of a clean shutdown.
//   - A fence, for one peer: the disk has a record that A had stopped taking that peer's messages. It counts
//     only if the other reports show each voter that can have joined since; see exemption.go.
//
// Before A resumes after a shutdown marker or a fence, it deletes the record and has meta store a higher disk counter. So meta
// refuses every copy of the disk whose record is no longer true. Neither counts if meta may have lost that counter,
// and meta's own nodes have only the sync counter.
//
// Nothing else ends the wait: an empty disk at B's address does not show that B's own is gone. Only an operator removes B
// from the region; see resumption.go in package replication.
//
// Package protocolmodel checks the rule.
package recovery
