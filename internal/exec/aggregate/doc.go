// Package aggregate computes grouped aggregates in memory, on one goroutine.
//
// A Table turns each batch into an array of group IDs, and then runs one loop per
// aggregate over that array and the argument. The state of an aggregate is an
// array indexed by group ID.
//
// If the keys of a batch come in runs, as a key prefix does, only one row per run is
// looked up, and counts and exact sums advance once per run.
//
// Rows that a call ignores (FILTER, NULL, a DISTINCT duplicate) are removed before
// its accumulator sees the batch. The table counts the remaining rows per group,
// which gives count its result, avg its divisor and the others their NULL for no
// input. Calls that have ignored no row share one array of counts.
package aggregate
