package replication

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/recovery"
	"tessel/internal/storage"
	"tessel/internal/transport"
)

// SyncCounterDirectory holds the shared-memory sync counter.
type SyncCounterDirectory = recovery.SyncCounterDirectory

// Config configures Open.
type Config struct {
	NodeID protocol.NodeID
	// Address is where other nodes reach Server.
	Address      string
	Engine       *storage.Engine
	StateMachine StateMachine
	Server       *transport.Server
	Client       *transport.Client
	// ResolveAddress returns the address of a node, and must not block. It is not needed for a node
	// that has sent this one a heartbeat.
	ResolveAddress func(protocol.NodeID) (address string, isKnown bool)
	// IsAbandoned, if not nil, reports whether an operator has abandoned a node. The host then ignores its messages, so
	// that a node which was only paused hears of no removal, and keeps its rows. It must not block.
	IsAbandoned func(protocol.NodeID) bool
	// FirstNewRegionID is above the ID of each region that existed before this process started, so the disk
	// cannot have lost any state of the regions from it on. 0 means that no such bound is known.
	FirstNewRegionID protocol.RegionID
	// RecordDiskCounter, if not nil, syncs a higher disk counter and returns once meta has recorded it durably.
	// Meta must have accepted the counter that the node found at its start. Only then do shutdown markers and fences count.
	RecordDiskCounter func(context.Context) error
	// IsCounterUnverified means that meta may have lost state since the node's last run. Its acceptance of the
	// counter then proves nothing, and FirstNewRegionID may be too low.
	IsCounterUnverified bool
	SyncCounter         SyncCounterDirectory
	// SaveRows, if not nil, durably copies the data of a replica that has diverged, before that is deleted.
	SaveRows func(*protocol.RegionDescriptor) (path string, err error)
	// GetTimestamp returns an oracle timestamp issued after the call began. It may be nil if no
	// proposal sets NeedsCommitTimestamp.
	GetTimestamp func(context.Context) (protocol.Timestamp, error)
	// GetDiskSpace, if not nil, returns what the heartbeats report, which may be nil. It must not block.
	GetDiskSpace func() *protocol.DiskSpace
	// AwaitLearner, if not nil, is called after a learner has installed a snapshot of more than one
	// chunk. The learner does not become a voter, and so serves no reads, before it returns.
	AwaitLearner func(ctx context.Context, span keys.Span)
	Logger       *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer

	// LoadFollowsLeader means that most of the node's load goes to whichever node leads, as in the meta group.
	// High latency is then weak evidence of a slow link.
	LoadFollowsLeader bool
	// SendsHeartbeatEachTick must be equal on all peers. It detects a failure up to a tick sooner, and tolerates the same delay.
	SendsHeartbeatEachTick bool
	// WorkerCount is the size of the worker pool. The default is GOMAXPROCS, within [2, 16].
	WorkerCount int
	// PrepareSoleWorker, if not nil, replaces the pool by one worker, and is called on its goroutine.
	PrepareSoleWorker func()
	// SnapshotRate limits the snapshots that the node sends, in bytes a second. The default is 64 MiB.
	SnapshotRate int
	// MaxLogSize is the size in bytes up to which a region's log is retained for a replica that lags
	// or is receiving a snapshot. The default is 64 MiB.
	MaxLogSize int64
	// MaxAppendBacklogSize is the size in bytes of received entries that wait for the node's disk or workers, from which it
	// drops large appends. The default is 32 MiB.
	MaxAppendBacklogSize int64
}
