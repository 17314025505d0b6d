package server

import (
	"cmp"
	"runtime"

	"tessel/internal/admission"
)

const (
	maxQueryThreadCount = 1024
	// queryNice halves a query thread's share of a contended core. A much lower share would freeze the node on a
	// saturated machine: the garbage collector waits for each running goroutine. See journal/admission.md.
	queryNice = 3
)

// startScheduler starts the threads for large queries. A node that has its process to itself lowers
// their priority, and adds a Go processor for each, so that they never occupy one that a request needs.
func (n *node) startScheduler() *admission.Scheduler {
	config := admission.Config{ThreadCount: cmp.Or(n.config.QueryThreadCount, runtime.GOMAXPROCS(0))}
	if n.ownsProcess() {
		processorCount, niceIncrement := runtime.GOMAXPROCS(0), queryNice
		if n.isOneCoreStore() {
			processorCount, niceIncrement = oneCoreProcessorCount, oneCoreQueryNice
		}
		previousCount := runtime.GOMAXPROCS(processorCount + config.ThreadCount)
		n.addCleanup(func() { runtime.GOMAXPROCS(previousCount) })
		config.PrepareThread = n.newThreadPreparer(niceIncrement)
	}
	scheduler := admission.NewScheduler(config)
	n.addCleanup(scheduler.Close)
	return scheduler
}
