package commit

import (
	"time"

	"tessel/internal/protocol"
)

// resolutionTime is how long a gateway answers for the locks of a commit that it has decided. The console
// asks about locks that the stores have sampled seconds earlier, and would show them as abandoned.
const resolutionTime = 5 * time.Second

// FindCommit reports whether the node is committing the physical transaction at startTS, or has just
// done so. processID is that of its session, or 0 if it has none or several.
func (c *Coordinator) FindCommit(startTS protocol.Timestamp) (processID uint32, isFound bool) {
	value, isFound := c.runningCommits.Load(startTS)
	processID, _ = value.(uint32)
	return processID, isFound
}

// RegisterCommit makes FindCommit know the transaction until resolutionTime after the call of finish.
func (c *Committer) RegisterCommit(processID uint32) (finish func()) {
	coordinator, startTS := c.Coordinator, c.StartTS
	coordinator.runningCommits.Store(startTS, processID)
	return func() { time.AfterFunc(resolutionTime, func() { coordinator.runningCommits.Delete(startTS) }) }
}

// ForgetCommit makes FindCommit fail at once, as if the gateway had died.
func (c *Committer) ForgetCommit() { c.Coordinator.runningCommits.Delete(c.StartTS) }
