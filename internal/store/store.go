package store

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/storage"
	"tessel/internal/store/concurrency"
	"tessel/internal/store/salvage"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
	"tessel/internal/txn/command"
	"tessel/internal/txn/outcome"
)

// Config configures Open. Its components must stay open until the store is closed.
type Config struct {
	NodeID protocol.NodeID
	// Address is where other nodes reach Server.
	Address string
	// Engine must have been opened with mvcc.NewComparer.
	Engine *storage.Engine
	Server *transport.Server
	Client *transport.Client
	Meta   *metaclient.Client
	Router *routing.Router
	// Memory is charged for large responses.
	Memory *admission.MemoryPool
	// LockMemoryLimit bounds the bytes of the locks of large transactions. Row locks may take half as much again.
	LockMemoryLimit int64
	// CheckCacheBytes is that of mvcc.Engine, and its MaxKeyLogBytes.
	CheckCacheBytes int64
	// IsCounterUnverified, FirstNewRegionID, RecordDiskCounter and SyncCounter are those of replication.Config.
	IsCounterUnverified bool
	FirstNewRegionID    protocol.RegionID
	RecordDiskCounter   func(context.Context) error
	SyncCounter         replication.SyncCounterDirectory
	// PrepareSoleWorker, SnapshotRate and MaxAppendBacklogSize are those of replication.Config.
	PrepareSoleWorker    func()
	SnapshotRate         int
	MaxAppendBacklogSize int64
	// GetDiskSpace and AwaitLearner are those of replication.Config. They, Observer and Registerer may be nil.
	GetDiskSpace func() *protocol.DiskSpace
	AwaitLearner func(ctx context.Context, span keys.Span)
	Observer     mvcc.Observer
	Registerer   prometheus.Registerer
	Logger       *slog.Logger
}

// Store serves the regions of one node. It is safe for concurrent use.
type Store struct {
	host               *replication.Host
	engine             *storage.Engine
	bulkSlots          syncutil.Semaphore
	lockMemory         lockMemory
	diskSpace          diskSpaceLimiter
	patchLimiter       patchLimiter
	memory             *admission.MemoryPool
	rows               *mvcc.Engine
	meta               *metaclient.Client
	outcomes           *outcome.Finder
	resolver           *resolver
	concurrency        *concurrency.Manager
	liveWriters        liveWriterTable
	resolutionRequests syncutil.Signal
	loads              loadTracker
	logger             *slog.Logger
	metrics            metrics
	collections        collectionQueue

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

type metrics struct {
	locksMet, lockWaits, conflicts, collectedRecords prometheus.Counter
	duplicatePrewrites, overflows, backlogWaits      prometheus.Counter
	guardFailures                                    prometheus.Counter
	resolverDecisions, abortedAttempts               prometheus.Counter
	sweptCommits, sweptRollbacks, outcomeCollections prometheus.Counter
	rowLockWaits, patchWaits                         prometheus.Counter
	barrierSeconds, outcomeSeconds                   prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, rows *mvcc.Engine) metrics {
	newOptions := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "tessel", Subsystem: "store", Name: name, Help: help}
	}
	factory := promauto.With(registerer)
	factory.NewCounterFunc(newOptions("late_increment_versions_total", "Versions that were rewritten because an older increment was resolved after them."),
		func() float64 { return float64(rows.RewrittenVersionCount.Load()) })
	factory.NewCounterFunc(newOptions("simultaneous_increments_total", "Increments whose row already had a write at their commit timestamp."),
		func() float64 { return float64(rows.SimultaneousIncrementCount.Load()) })
	factory.NewCounterFunc(newOptions("deletion_files_total", "Files of tombstones that garbage collection has added to the row store."),
		func() float64 { return float64(rows.DeletionFileCount.Load()) })
	factory.NewCounterFunc(newOptions("ingested_bytes_total", "Bytes of the files that imports, index builds and restores have added to the row store."),
		func() float64 { return float64(rows.IngestedByteCount.Load()) })
	newCounter := func(name, help string) prometheus.Counter { return factory.NewCounter(newOptions(name, help)) }
	newDuration := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "tessel_store_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000_25, 2, 14)})
	}
	return metrics{
		barrierSeconds:     newDuration("barrier_seconds", "Time that reads have waited for their replicas to be current."),
		outcomeSeconds:     newDuration("outcome_seconds", "Time that reads with locks have waited for their outcomes."),
		locksMet:           newCounter("read_locks_total", "Locks that reads have met."),
		rowLockWaits:       newCounter("row_lock_waits_total", "Requests that have queued for a row lock."),
		lockWaits:          newCounter("lock_waits_total", "Prewrites that have met the lock of another transaction."),
		abortedAttempts:    newCounter("aborted_attempts_total", "Transactions with a known outcome whose locks in one region a waiting writer has removed."),
		conflicts:          newCounter("write_conflicts_total", "Prewrites that have failed because of a concurrent transaction."),
		duplicatePrewrites: newCounter("duplicate_prewrites_total", "Prewrites that have arrived after their transaction had committed."),
		overflows:          newCounter("increment_overflows_total", "Prewrites whose increments might have overflowed with the pending ones."),
		guardFailures:      newCounter("guard_failures_total", "Prewrites with an increment that could have violated a CHECK or a condition, together with the pending ones."),
		backlogWaits:       newCounter("backlog_waits_total", "Write requests that have waited for flushes or compactions."),
		resolverDecisions:  newCounter("sweeper_decisions_total", "Transactions whose primary's region the lock resolver or GC has asked to decide."),
		sweptCommits:       newCounter("swept_commits_total", "Transactions whose locks in one region the lock resolver or GC has rolled forward."),
		sweptRollbacks:     newCounter("swept_rollbacks_total", "Transactions whose locks in one region the lock resolver or GC has rolled back."),
		outcomeCollections: newCounter("outcome_collections_total", "GC commands that have deleted outcome records behind the horizon."),
		patchWaits:         newCounter("patch_waits_total", "Pauses of reads that have met many committed locks."),
		collectedRecords:   newCounter("collected_records_total", "Versions and outcome records that GC has deleted."),
	}
}

func (m metrics) countPrewrite(status mvcc.Status) {
	switch status {
	case mvcc.StatusLocked, mvcc.StatusWriteConflict:
		m.conflicts.Inc()
	case mvcc.StatusCommitted:
		m.duplicatePrewrites.Inc()
	case mvcc.StatusOverflow:
		m.overflows.Inc()
	case mvcc.StatusGuardFailed, mvcc.StatusContended:
		m.guardFailures.Inc()
	}
}

// Open loads the node's replicas, registers the data services on config.Server and starts the lock lock resolver and the garbage collector.
func Open(config Config) (*Store, error) {
	rows := mvcc.NewStoreEngine(config.Engine, config.Observer)
	rows.CheckCacheBytes, rows.MaxKeyLogBytes = config.CheckCacheBytes, config.CheckCacheBytes
	host, err := replication.Open(replication.Config{
		NodeID:              config.NodeID,
		Address:             config.Address,
		Engine:              config.Engine,
		AwaitLearner:        config.AwaitLearner,
		PrepareSoleWorker:   config.PrepareSoleWorker,
		SnapshotRate:        config.SnapshotRate,
		StateMachine:        rows,
		Server:              config.Server,
		Client:              config.Client,
		ResolveAddress:      config.Meta.ResolveStore,
		IsAbandoned:         func(id protocol.NodeID) bool { return config.Meta.FindStore(id).GetIsAbandoned() },
		IsCounterUnverified: config.IsCounterUnverified,
		FirstNewRegionID:    config.FirstNewRegionID,
		RecordDiskCounter:   config.RecordDiskCounter,
		SyncCounter:         config.SyncCounter,
		SaveRows: func(region *protocol.RegionDescriptor) (string, error) {
			return salvage.SaveRows(config.Engine, rows, region)
		},
		GetDiskSpace:         config.GetDiskSpace,
		MaxAppendBacklogSize: config.MaxAppendBacklogSize,

		GetTimestamp: config.Meta.GetTimestamp,
		Logger:       config.Logger,
		Registerer:   config.Registerer,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Store{
		resolutionRequests: syncutil.NewSignal(),
		host:               host,
		engine:             config.Engine,
		bulkSlots:          newBulkSlots(),
		lockMemory:         lockMemory{limitBytes: config.LockMemoryLimit},
		diskSpace:          diskSpaceLimiter{getDiskSpace: host.GetDiskSpace},
		memory:             config.Memory,
		rows:               rows,
		meta:               config.Meta,
		outcomes:           outcome.NewFinder(config.Meta, &command.Client{Router: config.Router}),
		logger:             config.Logger,
		metrics:            newMetrics(config.Registerer, rows),
		collections:        collectionQueue{signal: syncutil.NewSignal()},
		cancel:             cancel,
	}
	s.resolver = newResolver(s)
	s.concurrency = concurrency.NewManager(ctx, concurrency.Config{
		NodeID: config.NodeID, Host: host, Rows: rows, Meta: config.Meta, Outcomes: s.outcomes, RowLockMemoryLimit: config.LockMemoryLimit / 2,
		LookUpHolders: s.lookUpBlockers, Logger: config.Logger,
		RunCommand: func(ctx context.Context, region *protocol.RegionDescriptor, command *protocol.Command) error {
			return s.runOwnCommands(ctx, newRegionCommand(region, command))
		},
		CommitLockWaitCount: s.metrics.lockWaits, RowLockWaitCount: s.metrics.rowLockWaits, AbortedAttemptCount: s.metrics.abortedAttempts,
	})
	s.outcomes.UseOwnerOf(config.NodeID)
	protocol.StoreWrite.Handle(config.Server, s.handleWrite)
	protocol.StoreWriteBulk.Handle(config.Server, s.handleWriteBulk)
	protocol.StoreWriteBatches.Handle(config.Server, s.handleWriteBatches)
	protocol.StoreWaitForKey.Handle(config.Server, s.handleWaitForKey)
	s.serveRowLocks(config.Server)
	protocol.StoreReadRows.Handle(config.Server, s.handleReadRows)
	protocol.StoreReadRowBatch.Handle(config.Server, s.handleReadRowBatch)
	protocol.StoreReadOutcomes.Handle(config.Server, s.handleReadOutcomes)
	protocol.StoreListLocks.Handle(config.Server, s.handleListLocks)
	protocol.StoreListTableLocks.Handle(config.Server, s.handleListLocks)
	protocol.StoreFindWrite.Handle(config.Server, s.handleFindWrite)
	protocol.StoreCollectGarbage.Handle(config.Server, s.handleCollectGarbage)
	s.goroutines.Go(func() { s.resolver.run(ctx) })
	s.goroutines.Go(func() { s.runLockResolver(ctx) })
	s.goroutines.Go(func() { s.runCollector(ctx) })
	return s, nil
}

// Close stops the store. The caller closes the transport server before it and the engine after it.
func (s *Store) Close() {
	s.cancel()
	s.goroutines.Wait()
	s.concurrency.RowLocks.Close()
	s.host.Close()
}

// Host returns the node's Raft groups.
func (s *Store) Host() *replication.Host { return s.host }

// MeasureRegion returns about the bytes of the local replica, or 0 if there is none.
func (s *Store) MeasureRegion(id protocol.RegionID) int64 {
	if replica := s.host.GetReplica(id); replica != nil {
		return replica.Status().Attributes.SizeBytes
	}
	return 0
}

// Rows returns the node's row store.
func (s *Store) Rows() *mvcc.Engine { return s.rows }

func (s *Store) isLeader(regionID protocol.RegionID) bool {
	replica := s.host.GetReplica(regionID)
	return replica != nil && replica.IsActiveLeader()
}
