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
// A new group forms when all nodes of Config.Addresses have started with empty disks. A node that
// starts later with an empty disk has a new node ID, and waits until the leader has moved the
// replica of its predecessor to it. It never votes under the old identity.
package meta
