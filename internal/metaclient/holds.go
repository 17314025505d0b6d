package metaclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tessel/internal/protocol"
)

// ErrBelowSafePoint reports a timestamp whose versions may have been garbage collected.
var ErrBelowSafePoint = errors.New("the timestamp is below the GC safe point")

// maxReportDelay is far above the time that a hold takes to reach the meta group with a heartbeat.
const maxReportDelay = 10 * time.Second

type holdRegistry struct {
	mutex sync.Mutex
	// counts has the number of holds on each timestamp. No value is 0.
	counts map[protocol.Timestamp]int
	// history and retention are the values of the last heartbeat response.
	history   protocol.History
	retention time.Duration
	// waiters has a channel for each call of ConfirmHold. The first heartbeat that is sent after it closes it.
	waiters []chan struct{}
}

// Hold keeps the GC safe point at or below a timestamp.
type Hold struct {
	registry  *holdRegistry
	timestamp protocol.Timestamp
}

// HoldSafePoint keeps the versions visible at timestamp until Release. It sends no message: the
// node's heartbeats carry its oldest hold. If they stop for long, the hold lapses, and stores
// refuse the reads below the safe point. A named snapshot below the safe point gets a zero Hold.
func (c *Client) HoldSafePoint(timestamp protocol.Timestamp) (Hold, error) {
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	if history := c.holds.history; !history.Contains(timestamp) {
		return Hold{}, fmt.Errorf("%w: %d < %d", ErrBelowSafePoint, timestamp, history.SafePoint)
	} else if timestamp < history.SafePoint {
		return Hold{}, nil
	}
	c.holds.counts[timestamp]++
	return Hold{registry: &c.holds, timestamp: timestamp}, nil
}

// GetSafePoint returns that of the last heartbeat response.
func (c *Client) GetSafePoint() protocol.Timestamp {
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	return c.holds.history.SafePoint
}

// hasSnapshotAt reports whether the last heartbeat response has a named snapshot at timestamp.
func (c *Client) hasSnapshotAt(timestamp protocol.Timestamp) bool {
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	return c.holds.history.HasSnapshotIn(timestamp, timestamp+1)
}

// GetMaxUnreportedAge returns the age of a timestamp from which ConfirmHold waits for a heartbeat.
func GetMaxUnreportedAge(retention time.Duration) time.Duration {
	return retention - min(maxReportDelay, retention/2)
}

// ConfirmHold follows HoldSafePoint for a timestamp of the past. If the safe point may pass that before a heartbeat
// reports the hold, it waits for the heartbeat, and fails with ErrBelowSafePoint if that has happened.
func (c *Client) ConfirmHold(ctx context.Context, timestamp protocol.Timestamp) error {
	if c.hasSnapshotAt(timestamp) {
		return nil
	}
	now, err := c.GetTimestamp(ctx)
	if err != nil || timestamp > now.Add(-GetMaxUnreportedAge(c.Retention())) {
		return err
	}
	reported := make(chan struct{})
	c.holds.mutex.Lock()
	c.holds.waiters = append(c.holds.waiters, reported)
	c.holds.mutex.Unlock()
	select {
	case <-reported:
	case <-time.After(UnavailableTimeout):
		return ErrUnavailable
	case <-ctx.Done():
		return ctx.Err()
	}
	hold, err := c.HoldSafePoint(timestamp)
	hold.Release()
	return err
}

// Release ends the hold. It does nothing on a zero or released Hold.
func (h *Hold) Release() {
	registry := h.registry
	if registry == nil {
		return
	}
	h.registry = nil
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if count := registry.counts[h.timestamp]; count > 1 {
		registry.counts[h.timestamp] = count - 1
	} else {
		delete(registry.counts, h.timestamp)
	}
}

// Retention returns how long the cluster keeps old versions, or 0 before the first heartbeat.
func (c *Client) Retention() time.Duration {
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	return c.holds.retention
}

// SendHeartbeat adds the client's oldest hold to request, and sends it. Its calls must not overlap.
func (c *Client) SendHeartbeat(ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	heldTimestamp, waiterCount := c.holds.findOldest()
	request.HeldTimestamp = uint64(heldTimestamp)
	request.OwnersFingerprint = c.owners.Load().fingerprint
	response, err := c.callHeartbeat(ctx, request)
	if err != nil {
		return nil, err
	}
	c.timestamps.gatewayCount.Store(response.GatewayCount)
	c.regionSize.Store(response.RegionSizeBytes)
	c.storeCount.Store(response.StoreCount)
	c.FindStore(request.Node.ID()) // A partial directory then follows the node's own entry.
	defer c.heartbeats.Fire()
	if response.OwnersFingerprint != request.OwnersFingerprint {
		c.owners.Store(newOwnerList(response.Owners, response.OwnersFingerprint))
	}
	c.holds.mutex.Lock()
	defer c.holds.mutex.Unlock()
	if safePoint := protocol.Timestamp(response.SafePoint); safePoint >= c.holds.history.SafePoint {
		c.holds.history = protocol.History{SafePoint: safePoint, SnapshotTimestamps: response.SnapshotTimestamps}
	}
	c.holds.retention = time.Duration(response.RetentionNanoseconds)
	c.clusterVersion.Store(c.clusterVersion.Load().Merge(response.ClusterVersion))
	for _, reported := range c.holds.waiters[:waiterCount] {
		close(reported)
	}
	c.holds.waiters = c.holds.waiters[waiterCount:]
	return response, nil
}

// findOldest returns the oldest held timestamp, or 0, and the number of waiters whose holds that includes.
func (r *holdRegistry) findOldest() (oldest protocol.Timestamp, waiterCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for timestamp := range r.counts {
		if oldest == 0 || timestamp < oldest {
			oldest = timestamp
		}
	}
	return oldest, len(r.waiters)
}
