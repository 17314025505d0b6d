// Package liveness has the rules by which a node gives up on a peer, as state machines without I/O. They count the ticks of
// their callers instead of reading a clock, so a process that is paused or starved does not mistake its own delay for the
// silence of every peer. Liveness affects only progress, never safety.
//
//	Type        Watches                      Caller       Consequence
//	Heartbeats  a node that shares a region  replication  Elections. Routers on the node subscribe to it too.
//	Pings       a node that owes a response  routing      Its calls end, and go to other replicas or through a relay.
//	Connection  one TCP connection           transport    It is closed, and dialed again.
//
// They stay apart because their evidence differs: a gateway exchanges no heartbeats with thousands of stores, and one
// connection can break beside others that work. Package timeouts has the order of their timeouts. Whether a node is a
// live member of the cluster is a decision of the meta leader, which replicates it.
package liveness
