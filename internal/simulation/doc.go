// Package simulation tests the whole cluster from a seed: the production code of every role runs in
// one process on virtual time, under the checked workload of package history, region changes and faults.
//
//	go test ./internal/simulation                                      # 8 seeds per core
//	go test ./internal/simulation -first-seed 417 -seeds 1 -replay -v  # one seed, with its faults
//
// The network delays messages, and loses those of a connection that is reset. Within a connection it
// reorders, duplicates and drops Raft messages and heartbeats, and repeats writes up to seconds later.
// Nodes are paused and their disks stalled. A crash loses all or a random part of the unsynced writes.
//
// The seed fixes the cluster's shape, the faults and the clients' operations. By default, and with -replay, package replay
// also fixes Go's scheduler and the nodes' own jitter, so one source tree always gives one result. With -first-seed or
// -seeds those are random, and a failure may need several runs of its seed (-count) to recur.
package simulation
