// Package rowlock holds the row locks that statements take on the regions that a store leads.
//
// The locks are in memory only, and the gateways have the authoritative copy. Each new leadership of a region, which is a new
// term or epoch, starts with a Recovery from the gateways' reports, and grants and admits nothing before. So a lock is lost
// only if its gateway is silent. Replicating the locks would cost a log entry for each statement.
//
// The locks order transactions so that each reads the newest version of a row and then commits without a conflict, but no
// stored result depends on them: a prewrite checks each key against the timestamp at which it was read, and a sharer checks
// the row's versions after its prewrite. A grant proves nothing, because the holder of a lost lock is still admitted.
// A transaction that is old enough to have lost a lock asks for competing holders before it commits, and fails if it has one.
//
// Requests for a key are granted in the order of their arrival, except that a holder may strengthen its lock
// first. Increments commute, so any number of owners may hold an increment lock. One of them that then reads
// makes its lock exclusive. It waits only for the older increments of owners that are not waiting themselves,
// and the others' prewrites are refused until it ends. Waiting for all would deadlock any two such owners.
//
// A transaction that sends all its statements at once takes no row locks for increments and inserts. Its
// prewrite passes through AdmitPrewrite instead, which refuses locked keys and tells later holders to wait for it.
package rowlock
