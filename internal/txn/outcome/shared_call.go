package outcome

import (
	"context"

	"tessel/internal/protocol"
)

// sharedCallKey identifies the calls to one gateway for one read, of which the first usually answers all.
type sharedCallKey struct {
	nodeID protocol.NodeID
	readTS protocol.Timestamp
}

// waitForSharedCall waits until ctx or the running call with key has ended. If none is running, the caller's own
// is that call until it calls finish.
func (f *Finder) waitForSharedCall(ctx context.Context, key sharedCallKey) (finish func()) {
	done := make(chan struct{})
	earlier, isRunning := f.sharedCalls.LoadOrStore(key, done)
	if !isRunning {
		return func() {
			f.sharedCalls.Delete(key)
			close(done)
		}
	}
	select {
	case <-earlier.(chan struct{}):
	case <-ctx.Done():
	}
	return func() {}
}
