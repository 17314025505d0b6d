// Package store is the data services of a store: reads, transaction commands, the lock resolver and
// garbage collection, over the regions that package replication runs and package mvcc stores.
//
// Read serves any replica. It passes the read barrier for all regions in one batch, takes their views
// at unchanged epochs, and asks the primaries' regions for the outcomes of the locks that it meets.
// A reader writes nothing, waits for no writer and rolls none back. What the store cannot serve comes
// back as rejected spans, never as missing rows.
//
// Writes go to leaders. Package concurrency has their row locks, and all their waits for other transactions.
// The lock resolver resolves expired locks that nobody meets.
package store
