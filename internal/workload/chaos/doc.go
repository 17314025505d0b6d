// Package chaos injects faults into a local cluster of real processes, under the checked load of
// package history and the region changes of package churn.
//
// Faults come one at a time, in rounds that contain every kind once. Each is injected, held for a
// few seconds and healed. The next one waits until every client has been answered and every
// replica has been rebuilt, so that a run stays within the faults that the promises cover. A run
// fails on a violation, on a node that exits by itself, and on a cluster that does not recover.
//
// The seed fixes the order, targets and durations of the faults and the clients' choices. It does
// not fix the scheduling of the processes, so a replay makes a failure likely, not certain.
package chaos
