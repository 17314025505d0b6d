// Package timetravel tests reads in the past, named snapshots and the clock.
package timetravel
