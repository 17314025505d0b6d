package meta

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// A leader that has lost its majority keeps its term, and its state then stays as it was. So it reports the cluster's
// status only while a majority confirms it, and counts no silence against a node whose heartbeats it cannot commit.
// The reservations of timestamps are the evidence: the leader commits one in each oracle.ReservationInterval.

const (
	// maxCountedCommitGap is how much of the time between two committed reservations counts as served.
	maxCountedCommitGap = time.Second
	// maxConfirmedCommitGap is for how long the status is current without one, as it is while a node's heartbeats are overdue.
	maxConfirmedCommitGap = 3 * time.Second
)

// commitClock measures the time of a term in which the group has committed. The zero value has committed nothing.
type commitClock struct {
	mutex sync.Mutex
	// servedDuration is the reading at lastCommitTime.
	servedDuration time.Duration
	lastCommitTime time.Time
}

func (c *commitClock) recordCommit() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.lastCommitTime.IsZero() {
		c.servedDuration += min(time.Since(c.lastCommitTime), maxCountedCommitGap)
	}
	c.lastCommitTime = time.Now()
}

// read follows the first commit. It returns the served time, and the time since the last commit.
func (c *commitClock) read() (servedDuration, commitGap time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	commitGap = time.Since(c.lastCommitTime)
	return c.servedDuration + min(commitGap, maxCountedCommitGap), commitGap
}

// confirmStatus fails unless a majority follows this leader now, and has recently written to its disks.
func (t *term) confirmStatus(ctx context.Context) error {
	if _, commitGap := t.commits.read(); commitGap > maxConfirmedCommitGap {
		return fmt.Errorf("the status of the cluster is unknown: no majority of the meta nodes has confirmed a write for %s", commitGap.Round(time.Second))
	}
	return t.confirmTerm(ctx)
}

// requireConfirmedStatus returns a handler that answers as read does, if confirmStatus succeeds.
func requireConfirmedStatus[Request, Response any](
	read func(*registry, context.Context, *Request) (*Response, error),
) func(*registry, context.Context, *Request) (*Response, error) {
	return func(r *registry, ctx context.Context, request *Request) (*Response, error) {
		if err := r.confirmStatus(ctx); err != nil {
			return nil, err
		}
		return read(r, ctx, request)
	}
}
