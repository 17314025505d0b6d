// Package meta is the cluster's control plane: one Raft group that holds the timestamp oracle's
// limit, the node registry, the routing table and the state of garbage collection.
//
// All of that is replicated, including the versions that watches follow. A new leader therefore
// serves as soon as it is elected, and neither stores nor gateways send or fetch their state again.
// Only the times of heartbeats, resource use and running operators are local to a leader.
//
// The leader also runs the placement scheduler, sends the steps of its operators to the leaders of
// the regions, and drives garbage collection over the key space.
//
// Service is one member of the group, and state its replicated state. In each term that it leads, it creates:
//
//	timestampService  the oracle (package oracle), and the check for an old disk
//	registry          heartbeats, liveness, copysets, and the weights of owners (package owners)
//	routeService      reports and watches of the routing table
//	operatorRunner    the steps of the operators of package placement
//	regionAdmin       forced changes and presplits
//	garbageCollector  the safe point, named snapshots and history holds
//	callRelay         calls to all gateways
//	sequenceService   the pools of package sequencepool
//	groupRepairer     the members of the group
//
// They share only term, through which they read the state and propose commands.
//
// A new group forms when all nodes of Config.Addresses have started with empty disks. A node that
// starts later with an empty disk has a new node ID, and waits until the leader has moved the
// replica of its predecessor to it. It never votes under the old identity.
package meta
