package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/replication/raftlog"
	"tessel/internal/replication/recovery"
	"tessel/internal/replication/snapshot"
	"tessel/internal/syncutil"
)

const (
	defaultSnapshotRate = 64 << 20
	defaultMaxLogSize   = 64 << 20
)

var errClosed = errors.New("replication host is closed")

// Host runs the replicas of one node.
type Host struct {
	config  Config
	metrics *metrics
	// incarnation increases at every start.
	incarnation uint64
	disk        *recovery.Disk
	// isRegionIDLimitUnverified means that the lost region ID limit may come from a meta group that has lost state.
	isRegionIDLimitUnverified bool
	isFenceChangeDue          syncutil.Signal
	// originID is that of the descriptors of all replicas, or nil before the first.
	originID atomic.Pointer[uint64]
	// mayHaveQuarantine is false until a replica is quarantined.
	mayHaveQuarantine atomic.Bool
	// clock is the current tick.
	clock atomic.Int64
	// lastReplicaTick is the last tick that all replicas have had.
	lastReplicaTick atomic.Int64
	isTickDue       syncutil.Signal
	peerChanges     workQueue[peerChange]
	// hasSlowSync is true while the current sync is overdue, or the disk is exhausted. The ticker writes it.
	hasSlowSync atomic.Bool
	// slowSyncStart is the tick at which hasSlowSync was set, while it is.
	slowSyncStart atomic.Int64
	// hasSlowLink is true while the node's latency is far above its peers'. The ticker writes it.
	hasSlowLink atomic.Bool
	startTime   time.Time
	// lowerBoundWaitStart is the tick since which the oracle has answered no request for a lower bound, or 0.
	lowerBoundWaitStart atomic.Int64
	// replicaCount counts the handles that were ever created.
	replicaCount atomic.Uint64
	// appendBacklogSize is the size in bytes of the entries from peers that wait for this node; see append_budget.go.
	appendBacklogSize atomic.Int64

	termStamps  termStamps
	index       replicaIndex
	peers       peerTable
	scheduler   scheduler
	logWriter   logWriter
	awake       workQueue[*Replica]
	lagging     workQueue[laggingVoter]
	lowerBounds workQueue[lowerBoundRequest]
	changes     changeFeed
	sender      snapshotSender
	stager      *snapshot.Stager
	entryFiles  *raftlog.EntryFiles
	// snapshotBlockers is the channel of SnapshotBlockers.
	snapshotBlockers chan *Replica
	// lifecycle is held to create or destroy a replica other than by a split or a merge.
	lifecycle syncutil.Semaphore

	ctx    context.Context
	cancel context.CancelFunc
	// tasksMutex orders additions to tasks before the cancellation of ctx.
	tasksMutex sync.RWMutex
	tasks      sync.WaitGroup
}

// Open loads the replicas in config.Engine, registers the handlers on config.Server and starts the workers.
func Open(config Config) (*Host, error) {
	config.WorkerCount = cmp.Or(config.WorkerCount, min(max(runtime.GOMAXPROCS(0), 2), 16))
	config.SnapshotRate = cmp.Or(config.SnapshotRate, defaultSnapshotRate)
	config.MaxLogSize = cmp.Or(config.MaxLogSize, defaultMaxLogSize)
	config.MaxAppendBacklogSize = cmp.Or(config.MaxAppendBacklogSize, defaultMaxAppendBacklogSize)
	h := &Host{config: config, lifecycle: syncutil.NewSemaphore(1), startTime: time.Now()}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.metrics = newMetrics(config.Registerer)
	h.clock.Store(1)
	h.isTickDue, h.isFenceChangeDue = syncutil.NewSignal(), syncutil.NewSignal()
	h.termStamps.initialize()
	h.scheduler.initialize(chooseBatchLimits(runtime.GOMAXPROCS(0)))
	h.lowerBounds.initialize()
	h.changes.initialize()
	h.sender.initialize(h)
	h.snapshotBlockers = make(chan *Replica, maxSnapshotBlockerCount)
	if err := h.loadReplicas(); err != nil {
		h.cancel()
		h.disk.Close()
		return nil, fmt.Errorf("load the replicas of node %d: %w", config.NodeID, err)
	}

	protocol.RaftBatches.HandleDuplex(config.Server, config.Client, h.handleRaftBatch)
	protocol.PeerHeartbeats.Handle(config.Server, h.handleHeartbeat)
	protocol.ConfirmTerms.Handle(config.Server, guardHandler(h, h.handleConfirmTerms))
	protocol.ReportLogPositions.Handle(config.Server, guardHandler(h, h.handleReportLogPositions))
	protocol.CheckMerge.Handle(config.Server, guardHandler(h, h.handleCheckMerge))
	protocol.SendSnapshotChunk.Handle(config.Server, guardHandler(h, h.handleSnapshotChunk))
	if config.GetTimestamp != nil {
		protocol.RelayTimestamp.Handle(config.Server, h.handleRelayTimestamp)
	}
	h.registerIdentityHandlers()
	h.registerResumptionHandlers()
	h.startWorkers()
	h.startTask(h.logWriter.run)
	h.startTask(h.runCheckpoints)
	h.startTask(h.runTicker)
	h.startTask(h.runReplicaTicker)
	h.startTask(h.runFences)
	h.startTask(h.runLowerBoundRefresher)
	return h, nil
}

func (h *Host) loadReplicas() error {
	engine := h.config.Engine
	proof, err := h.openDisk()
	if err != nil {
		return err
	}
	h.incarnation = h.disk.GetIncarnation()
	h.peers.initialize(h)
	h.restoreFences(proof.ListFencedNodes())

	if h.stager, err = snapshot.OpenStager(engine, h.incarnation, h.config.Logger); err != nil {
		return err
	}
	tombstones, err := readTombstones(engine)
	if err != nil {
		return err
	}
	h.index.initialize(tombstones)
	storedReplicas, sequences, err := h.readStoredReplicas()
	if err != nil {
		return err
	}
	h.logWriter.initialize(h, sequences)
	hasUnfinishedRecovery := slices.ContainsFunc(storedReplicas, func(stored *storedReplica) bool { return stored.vote.Recovery != nil })
	h.isRegionIDLimitUnverified = h.config.IsCounterUnverified && !proof.IsComplete() || hasUnfinishedRecovery
	batch := engine.NewBatch()
	for _, stored := range storedReplicas {
		machine, err := h.config.StateMachine.Load(stored.state.Region, stored.applied.MachineState)
		if err != nil {
			return errors.Join(err, batch.Close())
		}
		// The next start may have a proof, which covers only this run.
		stored.vote.Recovery = proof.DeriveState(stored.vote.Recovery)
		putRecord(batch, layout.MakeRecordKey(stored.state.Region.ID(), layout.VoteStateSuffix), stored.vote)
		replica := h.newReplica(stored, machine)
		h.logWriter.journal.AddLog(replica, &stored.log)
		h.index.update(func() { h.index.addLocked(replica) })
		if replica.start(); replica.IsQuarantined() {
			h.mayHaveQuarantine.Store(true)
			h.config.Logger.Warn("replica is quarantined until tessel verify --repair replaces it", "region_id", replica.regionID)
			replica.stop()
		}
	}
	mustSucceed(h.disk.Commit(batch), "record the start")
	if h.config.RecordDiskCounter == nil {
		return nil
	}
	// Meta must refuse each copy of the disk that still has the shutdown marker, before a replica promises anything.
	return h.config.RecordDiskCounter(h.ctx)
}

// Close stops the host and fails the requests in flight. The caller closes the engine afterwards.
func (h *Host) Close() {
	h.tasksMutex.Lock()
	h.cancel()
	h.tasksMutex.Unlock()
	h.scheduler.close()
	h.tasks.Wait()
	h.stager.ExpireSessions(int64(neverTick))
	for _, replica := range h.index.listReplicas() {
		replica.stop()
	}
	if h.config.RecordDiskCounter != nil {
		mustSucceed(h.disk.WriteShutdownMarker(), "record the shutdown")
	}
	h.disk.Close()
}

// Bootstrap creates this node's replica of a cluster's first region. Every initial voter calls it with
// the same descriptor. It does nothing if the node holds or has held the region.
func (h *Host) Bootstrap(region *protocol.RegionDescriptor) error {
	self := region.FindReplica(h.config.NodeID)
	if self == nil {
		return fmt.Errorf("region %d has no replica on node %d", region.ID(), h.config.NodeID)
	}
	if err := h.lifecycle.Acquire(h.ctx); err != nil {
		return errClosed
	}
	defer h.lifecycle.Release()
	if len(h.FindReplicas(region.Span())) > 0 || h.index.getMinReplicaID(region.ID()) > 0 {
		return nil
	}
	machine, err := h.config.StateMachine.Load(region, nil)
	if err != nil {
		return err
	}
	stored := newInitialReplica(region, Attributes{}, &protocol.VoteState{ReplicaId: self.ReplicaId, Term: initialTerm})
	if h.disk.MayHaveLostReplica(region.ID()) {
		stored.vote.Recovery = &protocol.RecoveryState{}
	}
	batch := h.config.Engine.NewBatch()
	stored.writeTo(batch)
	commitBatch(batch, pebble.Sync)
	replica := h.newReplica(stored, machine)
	h.index.update(func() { h.index.addLocked(replica) })
	replica.start()
	return nil
}

// beginTask makes Close wait for a call of h.tasks.Done. It returns false if the host is closed.
func (h *Host) beginTask() bool {
	h.tasksMutex.RLock()
	defer h.tasksMutex.RUnlock()
	if h.ctx.Err() != nil {
		return false
	}
	h.tasks.Add(1)
	return true
}

// startTask runs task on a new goroutine, unless the host is closed.
func (h *Host) startTask(task func()) {
	if h.beginTask() {
		go func() {
			defer h.tasks.Done()
			task()
		}()
	}
}

// guardHandler runs handle as a task of the host. It refuses requests for another node, which arrive
// after a node with an empty disk has taken over that node's address.
func guardHandler[Request interface{ GetToNodeId() uint64 }, Response any](
	h *Host, handle func(context.Context, Request) (*Response, error),
) func(context.Context, Request) (*Response, error) {
	return func(ctx context.Context, request Request) (*Response, error) {
		if protocol.NodeID(request.GetToNodeId()) != h.config.NodeID {
			return nil, fmt.Errorf("request for node %d reached node %d", request.GetToNodeId(), h.config.NodeID)
		}
		if !h.beginTask() {
			return nil, errClosed
		}
		defer h.tasks.Done()
		return handle(ctx, request)
	}
}
