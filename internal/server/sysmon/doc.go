// Package sysmon gives the Go runtime's monitor thread a timer slack of 1 ms, in each Linux program that imports it.
//
// While any goroutine runs, that thread wakes every 70 µs, and takes the processor of a goroutine whose system call has
// lasted that long. Go's profiler does not see it, but it took 6 to 13% of a store's CPU time. The other threads keep
// their slack, so timers stay as precise. See journal/write-cpu.md.
package sysmon
