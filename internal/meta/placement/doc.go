// Package placement decides where replicas and leaders belong, and which regions merge. It does no
// I/O and reads no clock: the meta leader feeds it the routing table and the stores, and executes
// the operators that it returns.
//
// In order of priority, the scheduler
//
//  1. keeps ReplicaCount replicas of each region on stores that are neither down, full nor being
//     decommissioned, and its leader off draining stores;
//  2. keeps them within one copyset, on as many machines and zones as that copyset has;
//  3. merges small neighbors, except hot ones and across the start of a table that still exists;
//  4. reduces the load of machines whose hot regions far exceed the mean for their cores, by leader transfers, moves and splits.
//     Among triples it also relieves the machines whose measured busy share is far above the median, of leaders and then of regions;
//  5. evens out the replicas and leaders of each table, and then those of all tables together.
//
// Balance is per table first because a query scans one table: stores with equal totals can still
// leave that table on three of them. Among triples, hot regions do not count, and random differences are left alone.
//
// A copyset is a group of 6 to 11 stores that spans zones and machines. A store therefore has at
// most 10 Raft peers, and few triples of stores hold all replicas of a region. In a cluster of more than 64
// stores a copyset is one triple, and the stores of a machine have the same two partner machines: each peer costs
// packets, which limit a small machine. A replica that cannot stay in its triple goes to one of a few neighbors.
// Of three triples on the same machines, each machine leads one whole, unless it is saturated. The replicas of a lost zone of triples are
// rebuilt only after zoneRepairDelay.
//
// The work is proportional to the changes. A region is checked when it or one of its stores has
// changed, and a table is balanced when one of its regions has, by sampling the regions of its most
// loaded stores. A running operator counts as complete, so concurrent operators do not overshoot.
package placement
