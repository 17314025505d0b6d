package server

import (
	"cmp"
	"runtime"
	"sync"

	"tessel/internal/admission"
)

const maxQueryThreadCount = 1024

// startScheduler starts the threads for large queries. A node that has its process to itself lowers
// their priority, and adds a Go processor for each, so that they never occupy one that a request needs.
func (n *node) startScheduler() *admission.Scheduler {
	config := admission.Config{ThreadCount: cmp.Or(n.config.QueryThreadCount, runtime.GOMAXPROCS(0))}
	if n.ownsProcess() {
		previousCount := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + config.ThreadCount)
		n.addCleanup(func() { runtime.GOMAXPROCS(previousCount) })
		var logOnce sync.Once
		config.PrepareThread = func() {
			if err := admission.LowerThreadPriority(); err != nil {
				logOnce.Do(func() { n.config.Logger.Info("large queries run at normal priority", "cause", err) })
			}
		}
	}
	scheduler := admission.NewScheduler(config)
	n.addCleanup(scheduler.Close)
	return scheduler
}
