package replication

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/transport"
)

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
	// IsReplaced, if not nil, reports whether a new node has taken over the address of a node, whose disk
	// is then lost. It must not block.
	IsReplaced func(protocol.NodeID) bool
	// FirstNewRegionID is above the ID of each region that existed before this process started, so the disk
	// cannot have lost any state of the regions from it on. 0 means that no such bound is known.
	FirstNewRegionID protocol.RegionID
	// GetTimestamp returns an oracle timestamp issued after the call began. It may be nil if no
	// proposal sets NeedsCommitTimestamp.
	GetTimestamp func(context.Context) (protocol.Timestamp, error)
	// AwaitLearner, if not nil, is called after a learner has installed a snapshot of more than one
	// chunk. The learner does not become a voter, and so serves no reads, before it returns.
	AwaitLearner func(ctx context.Context, span keys.Span)
	Logger       *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer

	// LoadFollowsLeader means that most of the node's load goes to whichever node leads, as in the meta group.
	// High latency is then weak evidence of a slow link.
	LoadFollowsLeader bool
	// WorkerCount is the size of the worker pool. The default is GOMAXPROCS, within [2, 16].
	WorkerCount int
	// SnapshotRate limits the snapshots that the node sends, in bytes a second. The default is 64 MiB.
	SnapshotRate int
	// MaxLogSize is the size in bytes up to which a region's log is retained for a replica that lags
	// or is receiving a snapshot. The default is 64 MiB.
	MaxLogSize int64
}
