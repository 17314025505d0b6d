// Package statistics describes the values of a table's columns from a sample of its rows,
// and estimates the fraction of the rows that a condition selects. It does no I/O.
//
// A column is summarized by its fraction of NULLs, its number of distinct values, its
// most common values with their frequencies, and an equal-depth histogram of the others.
// Statistics affect only the speed of a query, never its result.
package statistics
