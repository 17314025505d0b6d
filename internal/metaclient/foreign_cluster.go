package metaclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

// refusalLifetime spans several attempts of watchLeadership, each of which renews a refusal.
const refusalLifetime = 10 * retryDelay

// ForeignMajorityError reports that most of the client's meta nodes belong to one other cluster.
type ForeignMajorityError struct {
	transport.ForeignClusterError
	Addresses []string
}

func (e *ForeignMajorityError) Error() string {
	return fmt.Sprintf("this node belongs to cluster %d, but the meta nodes at %v to cluster %d: check the data directories and the addresses to join",
		e.ClusterID, e.Addresses, e.PeerClusterID)
}

type refusal struct {
	cause transport.ForeignClusterError
	time  time.Time
}

// refusalTracker holds the last refusal of each meta address by a node of another cluster.
type refusalTracker struct {
	addressCount int
	hasRefusal   syncutil.Signal
	mutex        sync.Mutex
	refusals     map[string]refusal
}

// recordFailure ignores the other errors of a call to address.
func (t *refusalTracker) recordFailure(address string, err error) {
	if cause, isForeign := errors.AsType[*transport.ForeignClusterError](err); isForeign {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.refusals[address] = refusal{cause: *cause, time: time.Now()}
		t.hasRefusal.Notify()
	}
}

func (t *refusalTracker) findMajority() *ForeignMajorityError {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	addresses := map[transport.ForeignClusterError][]string{}
	for address, last := range t.refusals {
		if time.Since(last.time) > refusalLifetime {
			continue
		}
		if addresses[last.cause] = append(addresses[last.cause], address); 2*len(addresses[last.cause]) > t.addressCount {
			return &ForeignMajorityError{ForeignClusterError: last.cause, Addresses: slices.Sorted(slices.Values(addresses[last.cause]))}
		}
	}
	return nil
}

// WaitForForeignMajority returns nil once ctx has ended. It has one caller at a time.
func (c *Client) WaitForForeignMajority(ctx context.Context) *ForeignMajorityError {
	for c.refusals.hasRefusal.Wait(ctx) {
		if majority := c.refusals.findMajority(); majority != nil {
			return majority
		}
	}
	return nil
}
