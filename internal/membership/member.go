package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/clusterversion"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

const (
	// maxHeartbeatRate is the number of heartbeats a second that all stores together send to the meta leader.
	maxHeartbeatRate = 1500
	// maxActivityRate is the number of those that carry a sample, which is several times as large as the rest.
	maxActivityRate = 300
	// diskStallTimeout is how long the sync of the counter may take before the disk counts as stalled.
	diskStallTimeout = 2 * time.Second
)

// ErrOldDisk means that the node must discard its data and join under a new ID.
var ErrOldDisk = errors.New("the data directory is older than the node's last recorded heartbeat")

// AbandonedError means that the node's disk can never join its cluster again.
type AbandonedError struct {
	Log *protocol.AbandonmentLog
}

func (*AbandonedError) Error() string {
	return "an operator has run 'tessel node abandon' without this node, so its data cannot rejoin the cluster; " +
		"copy what you need, such as the directory 'replaced', and delete the data directory to join as a new node"
}

func makeIdentityKey() []byte { return []byte{storage.NodeLocalPrefix, 'i'} }

// GetHeartbeatInterval returns the time between a node's heartbeats in a cluster of storeCount stores.
func GetHeartbeatInterval(role protocol.NodeRole, storeCount int) time.Duration {
	if role != protocol.NodeRole_NODE_ROLE_STORE {
		return timeouts.MinNodeHeartbeatInterval
	}
	return max(timeouts.MinNodeHeartbeatInterval, time.Duration(storeCount)*time.Second/maxHeartbeatRate)
}

// GetHeartbeatPause returns the time until the next heartbeat of node, at most GetHeartbeatInterval. Where that exceeds its minimum, each store
// keeps a phase of its own. Otherwise all that have waited for one election would send their heartbeats together ever after.
func GetHeartbeatPause(node *protocol.Node, storeCount int) time.Duration {
	interval := GetHeartbeatInterval(node.Role, storeCount)
	if interval == timeouts.MinNodeHeartbeatInterval {
		return interval
	}
	return interval - time.Duration((uint64(time.Now().UnixNano())+node.NodeId)%uint64(interval))
}

// GetActivityInterval returns the time between a store's samples of its activity in a cluster of storeCount stores.
func GetActivityInterval(storeCount int) time.Duration {
	return max(time.Second, time.Duration(storeCount)*time.Second/maxActivityRate)
}

// GenerateID returns a random ID for a node or a cluster. It is not 0, and is exact as a JSON number.
func GenerateID() uint64 { return 1 + rand.N[uint64](1<<53-1) }

// Conditions is what a node's heartbeats report besides its identity. It is safe for concurrent use.
type Conditions struct {
	IsStopping, IsDiskFull, IsCatchingUp, IsSlow atomic.Bool
	DiskFreeBytes, DiskReserveBytes              atomic.Uint64
	// HasOwnMachine is set if the cores that the process may use stand for those of its machine.
	HasOwnMachine atomic.Bool
	// ListQuarantinedSpans is nil until a store has opened its replicas.
	ListQuarantinedSpans atomic.Pointer[func() []keys.Span]
	// GetHighestTimestamp returns the highest timestamp that a store has read or written at. It is nil on other nodes.
	GetHighestTimestamp atomic.Pointer[func() protocol.Timestamp]
	// Activity is a sample that no heartbeat has taken yet, or nil.
	Activity atomic.Pointer[protocol.StoreActivity]
}

// GetQuarantinedSpans returns the result of ListQuarantinedSpans, if that is set.
func (c *Conditions) GetQuarantinedSpans() (spans []*protocol.Span) {
	if listSpans := c.ListQuarantinedSpans.Load(); listSpans != nil {
		for _, span := range (*listSpans)() {
			spans = append(spans, protocol.NewSpan(span))
		}
	}
	return spans
}

// Member is a node's membership. Join must not run concurrently with Run or RecordCounter.
type Member struct {
	Conditions Conditions

	node   *protocol.Node
	engine *storage.Engine
	meta   *metaclient.Client
	logger *slog.Logger

	// renewal is held from an increment of the counter until meta has answered. It guards identity and renewalErr.
	renewal  syncutil.Semaphore
	identity *protocol.NodeIdentity
	// renewalErr ends all increments, because meta takes a skipped counter for a loss of its own state.
	renewalErr error
	// syncStart is when the sync in progress began, or nil.
	syncStart atomic.Pointer[time.Time]
	// lastAcceptance is when meta last accepted a heartbeat, or nil.
	lastAcceptance atomic.Pointer[time.Time]
}

// Open reads the identity in engine, or creates one, and sets node's ID. A gateway passes a nil engine,
// and is a new node at each start.
func Open(node *protocol.Node, engine *storage.Engine, meta *metaclient.Client, logger *slog.Logger) (*Member, error) {
	member := &Member{node: node, engine: engine, meta: meta, logger: logger, identity: &protocol.NodeIdentity{}, renewal: syncutil.NewSemaphore(1)}
	var exists bool
	var err error
	if engine != nil {
		if exists, err = storage.ReadRecord(engine, makeIdentityKey(), member.identity); err != nil {
			return nil, fmt.Errorf("read the node's identity: %w", err)
		}
	}
	switch version, newest := clusterversion.Version(member.identity.FormatVersion), clusterversion.Decode(node.NewestVersion); {
	case !exists:
		member.identity = &protocol.NodeIdentity{FormatVersion: uint32(clusterversion.Oldest), NodeId: GenerateID()}
		err = member.syncIdentity()
	case version < clusterversion.Oldest:
		member.identity.FormatVersion = uint32(clusterversion.Oldest)
		err = member.syncIdentity()
	case version > newest:
		err = fmt.Errorf("the data directory has format version %d, and this binary reads versions up to %d", version, newest)
	}
	node.NodeId = member.identity.NodeId
	return member, err
}

// DiskCounter returns the counter on the disk.
func (m *Member) DiskCounter() uint64 { return m.identity.DiskCounter }

// IsDiskStalled reports whether a synced write has been in progress for seconds.
func (m *Member) IsDiskStalled() bool {
	start := m.syncStart.Load()
	return start != nil && time.Since(*start) > diskStallTimeout
}

// MeasureSilence returns the time since meta last accepted a heartbeat. Join must have succeeded.
func (m *Member) MeasureSilence() time.Duration { return time.Since(*m.lastAcceptance.Load()) }

// Join waits until meta has accepted the node, and has recorded a counter that no earlier copy of
// its disk has. Only then may a store use its replicas.
func (m *Member) Join(ctx context.Context) (*protocol.HeartbeatResponse, error) {
	response, err := m.sendHeartbeat(ctx, true)
	if err != nil {
		return nil, err
	}
	m.identity.ClusterId, m.node.GatewayIndex = response.ClusterId, response.GatewayIndex
	return m.renew(ctx, true)
}

// RecordCounter returns once meta refuses every copy of the disk from before the call. Join must have succeeded.
func (m *Member) RecordCounter(ctx context.Context) error {
	_, err := m.renew(ctx, true)
	return err
}

// Run sends heartbeats after Join, and passes their responses to handle. It returns when ctx ends,
// the disk fails, meta refuses the node or handle fails.
func (m *Member) Run(ctx context.Context, handle func(*protocol.HeartbeatResponse) error) error {
	for timeutil.Sleep(ctx, GetHeartbeatPause(m.node, m.meta.GetStoreCount())) {
		response, err := m.renew(ctx, false)
		if err == nil && handle != nil {
			err = handle(response)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (m *Member) renew(ctx context.Context, isJoining bool) (response *protocol.HeartbeatResponse, err error) {
	if err := m.renewal.Acquire(ctx); err != nil {
		return nil, err
	}
	defer m.renewal.Release()
	if m.renewalErr != nil {
		return nil, m.renewalErr
	}
	m.identity.DiskCounter++
	if err = m.syncIdentity(); err == nil {
		response, err = m.sendHeartbeat(ctx, isJoining)
	}
	m.renewalErr = err
	return response, err
}

func (m *Member) syncIdentity() error {
	if m.engine == nil {
		return nil
	}
	m.syncStart.Store(new(time.Now()))
	defer m.syncStart.Store(nil)
	value, err := m.identity.MarshalVT()
	if err == nil {
		m.engine.WaitBeforeSync()
		err = m.engine.Set(makeIdentityKey(), value, pebble.Sync)
	}
	if err != nil {
		return fmt.Errorf("write the node's identity: %w", err)
	}
	return nil
}

// sendHeartbeat waits for meta as long as ctx lasts.
func (m *Member) sendHeartbeat(ctx context.Context, isJoining bool) (*protocol.HeartbeatResponse, error) {
	var lostLog *protocol.AbandonmentLog
	var stateCheckID uint64
	for {
		node, usage := m.node.CloneVT(), measureUsage()
		node.IsStopping, node.IsDiskFull = m.Conditions.IsStopping.Load(), m.Conditions.IsDiskFull.Load()
		node.QuarantinedSpans, node.ActiveVersion = m.Conditions.GetQuarantinedSpans(), m.identity.FormatVersion
		usage.DiskFreeBytes, usage.DiskReserveBytes = m.Conditions.DiskFreeBytes.Load(), m.Conditions.DiskReserveBytes.Load()
		if m.Conditions.HasOwnMachine.Load() {
			usage.MachineIdleSeconds = measureIdleSeconds()
		}
		knownLimit := m.identity.TimestampLimit
		if getHighestTimestamp := m.Conditions.GetHighestTimestamp.Load(); getHighestTimestamp != nil {
			knownLimit = max(knownLimit, uint64((*getHighestTimestamp)()))
		}
		var snapshotCopy *protocol.SnapshotCopy
		if stateCheckID != 0 {
			snapshotCopy = m.identity.SnapshotCopy
		}
		response, err := m.meta.SendHeartbeat(ctx, &protocol.HeartbeatRequest{
			Node: node, ClusterId: m.identity.ClusterId, DiskCounter: m.identity.DiskCounter, Usage: usage, IsJoining: isJoining,
			Activity: m.Conditions.Activity.Swap(nil), KnownTimestampLimit: knownLimit, ModeChange: m.identity.ModeChange,
			IsCatchingUp: m.Conditions.IsCatchingUp.Load(), IsSlow: m.Conditions.IsSlow.Load(),
			AbandonmentEpoch: m.identity.AbandonmentLog.GetLastEpoch(), AbandonmentLog: lostLog, StateCheckId: stateCheckID,
			SnapshotCopyVersion: m.identity.SnapshotCopy.GetVersion(), SnapshotCopy: snapshotCopy,
		})
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil:
			m.logger.Warn("waiting for the meta group", "error", err)
		case response.Verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_OLD_DISK:
			return nil, ErrOldDisk
		case response.Verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_WRONG_CLUSTER:
			return nil, fmt.Errorf("this node belongs to cluster %d, but the meta nodes to cluster %d", m.identity.ClusterId, response.ClusterId)
		case response.Verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_OLD_BINARY:
			return nil, fmt.Errorf("the cluster has version %d, and this binary supports versions up to %d: install the release of the other nodes",
				response.ClusterVersion.GetActive(), node.NewestVersion)
		case response.Verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ABANDONED:
			return nil, &AbandonedError{Log: cmp.Or(response.AbandonmentLog, m.identity.AbandonmentLog)}
		case response.Verdict == protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_NEEDS_ABANDONMENTS:
			lostLog = m.identity.AbandonmentLog
		case response.StateCheckId != 0:
			stateCheckID = response.StateCheckId
		default:
			m.identity.AbandonmentLog = cmp.Or(response.AbandonmentLog, m.identity.AbandonmentLog)
			m.identity.TimestampLimit = max(m.identity.TimestampLimit, response.TimestampLimit)
			m.identity.SnapshotCopy = cmp.Or(response.SnapshotCopy, m.identity.SnapshotCopy)
			m.identity.ModeChange = response.ModeChange
			m.identity.FormatVersion = max(m.identity.FormatVersion, response.ClusterVersion.GetActive())
			m.lastAcceptance.Store(new(time.Now()))
			return response, nil
		}
	}
}
