// Package changefeed sends the commits of published tables in PostgreSQL's pgoutput format.
//
// A stream advances by windows. A window is the changes with a commit timestamp in (T0, T1]. The stores serve it as a read
// at T1 (package capture), so it is complete and no later commit falls into it. The gateway filters and encodes the changes
// as they arrive, sorts them by commit timestamp, in temporary files if necessary, and sends the changes of each
// timestamp as one transaction. It reads the next window meanwhile.
//
// The LSN of a transaction is its commit timestamp, so a position means the same on every gateway, and the stream after it
// can be computed again for as long as the slot holds back garbage collection.
//
// A window has one definition of its tables. A change of the catalog that affects them gets a window with only its own timestamp.
package changefeed
