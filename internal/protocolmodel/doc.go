// Package protocolmodel checks explicit-state models of the protocol, by visiting every reachable state.
//
//	go test ./internal/protocolmodel -v  # the state counts, and the shortest counterexample of each removed rule
//
// The barrier model is one region on three Raft replicas, with a change of leader, a split, one writer and
// one reader. It shows that a replica which has passed a barrier at T has the lock of each transaction that
// commits at or before T, and, after a full barrier, its outcome too.
//
// The transaction model takes that for granted: each region is one copy with a max_read_ts. It has one
// hot row with increments, exclusive writes, batches, duplicate prewrites, late resolutions, a
// lock resolver and garbage collection. It shows that each read equals the committed transactions in timestamp
// order, that no update is lost, that the row never overflows, and that a failed member has no effect.
//
// The decision model is one batch that commits two members in turn, with exclusions, a rollback, resolutions from stale
// outcomes, and a reader that asks a cache, the gateway or the record. A decision may be sent again at a later timestamp, and a
// reader waits for at most one. It shows that each member counts once, from its commit on.
//
// The unknown outcome model is one commit that its client cancels, with commands that arrive at any time. It shows that
// a read which begins after the error is final.
//
// The staging model is one row with a staged change, late and duplicate runs, a ROLLBACK TO, another writer and garbage collection.
// It shows that each read equals the commits at or before its timestamp, and that no update is lost.
//
// The guard model is one balance with batches of credits, guarded debits and unguarded ones, lost responses, and any
// subset of a batch excluded. It shows that each guard holds in commit order, and that no committed member is lost.
//
// The row lock model is one row with exclusive and shared locks that may be lost at any time, upgrades, pipelined increments
// and ON CONFLICT DO NOTHING. It shows that each holder that commits has read exactly the commits before its own, and that
// no transaction fails unless a lock was lost.
//
// The old disk model is one region on three replicas, one of which crashes, reboots, stops cleanly, fences a
// peer, and returns with any earlier copy of its disk. It shows that the rule of a recovery keeps one
// leader a term and every committed entry, with no timeout.
//
// The follower commit model is one region with elections, unsynced appends, crashes, a fence and an old disk. It shows
// that each later leader has an entry that two followers have committed without their leader.
//
// The frozen read model is one merge on a node whose two replicas lag. It shows that the frozen one misses no write while it serves reads.
//
// A model that passes may only be too weak. So each rule is also removed in turn, which must produce a
// violation, and each scenario must reach the rare states that it is meant for.
//
// Moves, liveness and the rest of splits and merges are not modeled. Package simulation covers them.
package protocolmodel
