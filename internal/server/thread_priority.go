package server

import (
	"runtime"

	"tessel/internal/admission"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// Go shares its processors in slices of 10 ms, and polls the network only when one is free. On one core, a read would wait
// for such slices at each of its steps, behind a tick's writes or a compaction. So a one-core store gives each kind of long
// work a thread and a processor of its own, and the kernel runs them in this order. See journal/one-core-priorities.md.
const (
	// The values are added to the nice value of the threads that serve the network, barriers and look-ups. Queries precede writes,
	// because a scan waits for the slowest of all stores, and its part is small. Writes keep two fifths of the core beside a long one.
	// The upkeep of column segments counts as writes, because readers wait for its locks, and their builds as compactions.
	oneCoreQueryNice, writeNice, oneCoreBackgroundNice = 2, 4, 8
	// oneCoreProcessorCount covers the requests, the replicas' worker, a flush or compaction, and the column segments.
	oneCoreProcessorCount = 4
)

// backgroundNice gives a background thread of a larger store a quarter of a contended core. See queryNice for why it is not less.
const backgroundNice = 5

// isOneCoreStore reports whether the node orders its work by thread priorities.
func (n *node) isOneCoreStore() bool {
	return n.ownsProcess() && n.description.Role == protocol.NodeRole_NODE_ROLE_STORE && runtime.NumCPU() == 1
}

// newThreadPreparer returns a function that binds the calling goroutine to a thread of lower priority.
func (n *node) newThreadPreparer(niceIncrement int) func() {
	return func() {
		if err := admission.LowerThreadPriority(niceIncrement); err != nil {
			n.priorityFailureLog.Do(func() { n.config.Logger.Info("all threads run at normal priority", "cause", err) })
		}
	}
}

// startThreadPool returns a function that runs a task at a lower priority, or nil if the node shares its process.
func (n *node) startThreadPool(niceIncrement int) func(task func()) {
	if !n.ownsProcess() {
		return nil
	}
	pool := &admission.ThreadPool{PrepareThread: n.newThreadPreparer(niceIncrement)}
	n.addCleanup(pool.Close)
	return pool.Run
}

// lowerBackgroundPriority makes the flushes and compactions of a store, and its other work for which no request waits, yield to requests.
func (n *node) lowerBackgroundPriority(config *storage.Config) {
	if !n.ownsProcess() || n.description.Role != protocol.NodeRole_NODE_ROLE_STORE {
		return
	}
	niceIncrement := backgroundNice
	if n.isOneCoreStore() {
		niceIncrement = oneCoreBackgroundNice
	}
	config.PrepareBackgroundThread, config.RunInBackground = n.newThreadPreparer(niceIncrement), n.startThreadPool(niceIncrement)
}

// newOneCoreThreadPreparer returns nil unless the node is a one-core store.
func (n *node) newOneCoreThreadPreparer(niceIncrement int) func() {
	if !n.isOneCoreStore() {
		return nil
	}
	return n.newThreadPreparer(niceIncrement)
}
