// Package recovery decides when a replica whose disk may have lost synced writes can count in quorums again.
// It performs no I/O and has no timeout.
//
// Suppose that A and B commit an entry while C lags, and A then restarts on a disk from before the entry. If A
// voted for C, the entry would be lost. A cannot see the loss in its own data, and B may be unreachable for any
// time, so A waits for a report of the term and the log end of every other voter. It then abstains in the highest
// reported term, and votes only for logs that reach each reported end, until it has applied that far itself.
//
// A needs no report if it has a Proof that its disk holds all that it has promised:
//
//   - The mirror: A copies the count of its syncs to memory that outlives the process but not the boot, and the
//     disk has reached that count. This covers a crash of the process.
//   - The seal: the disk has the record of a clean shutdown.
//   - A fence, for one peer: the disk has a record that A had stopped taking that peer's messages.
//
// Before A resumes after a seal or a fence, it deletes the record and has meta store a higher disk counter. So meta
// refuses every copy of the disk whose record is no longer true. Meta's own nodes have only the mirror.
//
// A also resumes without B if B's disk was replaced, or if an operator abandons B. Entries may then be lost, so A
// moves to a new timeline: a range of terms above any that B can have reached. If B returns, it serves no read until
// it has applied an entry of that timeline, which it can only if its log has not diverged.
//
// Package protocolmodel checks the rule.
package recovery
