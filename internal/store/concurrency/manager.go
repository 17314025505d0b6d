// Package concurrency is the entry point for every wait on a row at its leader. It has two kinds of lock to wait for:
//
//   - Row locks, which statements take. Manager.RowLocks has them, once the region's Leadership has recovered them.
//     Waiters are served in order of arrival, and their gateways search for deadlocks.
//   - Commit locks, which prewrites leave in package mvcc. A waiter removes one whose transaction is decided. Otherwise a prewrite waits
//     only for younger transactions, and fails on an older one (wait-die). A row lock waits for any, because no prewrite waits for it.
//
// No stored result depends on these waits: each command is checked again when it is applied.
package concurrency

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/store/rowlock"
	"tessel/internal/txn/outcome"
)

// Config configures NewManager.
type Config struct {
	NodeID   protocol.NodeID
	Host     *replication.Host
	Rows     *mvcc.Engine
	Meta     *metaclient.Client
	Outcomes *outcome.Finder
	// RowLockMemoryLimit is rowlock.Table.MemoryLimit.
	RowLockMemoryLimit int64
	// LookUpHolders returns the outcomes of holders, or reports that their locks in the region have gone meanwhile.
	LookUpHolders func(ctx context.Context, regionID protocol.RegionID, holders []mvcc.Transaction) (outcomes []mvcc.Outcome, areResolved bool, err error)
	// RunCommand applies a command of the store itself.
	RunCommand                                                 func(context.Context, *protocol.RegionDescriptor, *protocol.Command) error
	CommitLockWaitCount, RowLockWaitCount, AbortedAttemptCount prometheus.Counter
	Logger                                                     *slog.Logger
}

// Manager owns the row locks of a store, and its leaderships. It is safe for concurrent use.
type Manager struct {
	// RowLocks has the locks of a key only while a Leadership of its region is ready.
	RowLocks *rowlock.Table

	config Config
	ctx    context.Context

	mutex       sync.RWMutex
	leaderships map[protocol.RegionID]*Leadership
}

// NewManager returns a manager whose recoveries end with ctx. The caller closes RowLocks.
func NewManager(ctx context.Context, config Config) *Manager {
	return &Manager{RowLocks: &rowlock.Table{MemoryLimit: config.RowLockMemoryLimit}, config: config, ctx: ctx}
}

func (m *Manager) isLeader(regionID protocol.RegionID) bool {
	replica := m.config.Host.GetReplica(regionID)
	return replica != nil && replica.IsActiveLeader()
}
