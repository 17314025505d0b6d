package server

import (
	"cmp"
	"context"
	"time"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/membership"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/segment"
	"tessel/internal/store"
	"tessel/internal/store/agent"
	"tessel/internal/store/capture"
	"tessel/internal/store/checksum"
	"tessel/internal/store/export"
	"tessel/internal/store/fragment"
)

// The shares of getDivisibleMemory. The rest is for Raft, locks and the garbage collector.
const (
	checkCachePercent  = 3
	engineCachePercent = 25
	exchangePercent    = 5
	queryPercent       = 20
	segmentPercent     = 35
)

// The locks of large commits briefly take up to lockPercent beside those shares, about what a gateway of the same size
// can buffer. minLockMemoryBytes holds the concurrent commits of a restore or an index build.
const lockPercent, minLockMemoryBytes = 50, 64 << 20

// The entries that wait for a follower take up to appendBacklogPercent. minAppendBacklogBytes holds the chunks of a bulk load.
const appendBacklogPercent, minAppendBacklogBytes = 5, 16 << 20

// storeStallTimeout is long, because no client can keep a store's memory: each request ends by itself.
const storeStallTimeout = time.Minute

// RunStore runs a store until ctx ends or the node fails.
func RunStore(ctx context.Context, config Config) error {
	return runNodeWithDisk(ctx, config, protocol.NodeRole_NODE_ROLE_STORE, startStore)
}

func startStore(ctx context.Context, node *node) error {
	config, divisibleBytes := node.config, node.getDivisibleMemory()
	engine, member, err := node.openEngine(ctx, divisibleBytes/100*engineCachePercent, mvcc.NewComparer(), mvcc.NewCommitTSCollector)
	if err != nil {
		return err
	}
	// Until the replicas are open, calls fail at once and go to other stores.
	server := node.serveTransport(ctx)
	membership.ServeIdentity(server, engine)
	member.Conditions.IsCatchingUp.Store(member.DiskCounter() > 0)
	storedTS, err := replication.ReadHighestTimestamp(engine)
	if err != nil {
		return err
	}
	member.Conditions.GetHighestTimestamp.Store(new(func() protocol.Timestamp { return storedTS }))
	joined, err := member.Join(ctx)
	if err != nil {
		return node.saveAbandonedRows(engine, err)
	}
	router := routing.NewRouter(node.meta, node.client)
	router.MaxFanOut = config.MaxFanOut
	node.addCleanup(router.Close)
	var regions *store.Store
	segments, err := segment.OpenStore(segment.Config{
		DB:                     engine.DB,
		FS:                     node.newSegmentFS(),
		Directory:              node.getPath(segmentDirectory),
		MemoryLimit:            cmp.Or(config.SegmentMemoryLimit, divisibleBytes/100*segmentPercent),
		MeasureRegion:          func(id protocol.RegionID) int64 { return regions.MeasureRegion(id) },
		MeasureExcessFileBytes: node.measureSegmentExcess,
		RunBuild:               engine.RunInBackground,
		PrepareThread:          node.newOneCoreThreadPreparer(writeNice),
		RunReads:               node.startThreadPool(queryNice),
		Logger:                 config.Logger,
		Registerer:             node.registry,
	})
	if err != nil {
		return err
	}
	memory := admission.NewMemoryPool(divisibleBytes/100*queryPercent, storeStallTimeout)
	memory.RegisterMetrics(node.registry)
	regions, err = store.Open(store.Config{
		NodeID:            node.description.ID(),
		Address:           node.description.Address,
		Engine:            engine,
		Server:            server,
		Client:            node.client,
		Meta:              node.meta,
		Router:            router,
		AwaitLearner:      segments.WaitForSegments,
		SnapshotRate:      node.getSnapshotRate(),
		PrepareSoleWorker: node.newOneCoreThreadPreparer(writeNice),
		FirstNewRegionID:  protocol.RegionID(joined.LastRegionId + 1),
		SyncCounter:       node.findSyncCounterDirectory(),
		RecordDiskCounter: func(hostCtx context.Context) error {
			// The host cannot be closed while it opens.
			callCtx, cancel := context.WithCancel(hostCtx)
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			return member.RecordCounter(callCtx)
		},
		GetDiskSpace:         node.diskSpace.Load,
		MaxAppendBacklogSize: max(divisibleBytes/100*appendBacklogPercent, minAppendBacklogBytes),

		IsCounterUnverified: joined.IsCounterUnverified,
		Memory:              memory,
		CheckCacheBytes:     divisibleBytes / 100 * checkCachePercent,
		LockMemoryLimit:     max(divisibleBytes/100*lockPercent, minLockMemoryBytes),
		Observer:            segments,
		Registerer:          node.registry,
		Logger:              config.Logger,
	})
	if err != nil {
		return err
	}
	node.addCleanup(regions.Close)
	member.Conditions.ListQuarantinedSpans.Store(new(regions.Host().ListQuarantinedSpans))
	member.Conditions.GetHighestTimestamp.Store(new(regions.Host().GetHighestTimestamp))
	isSuspected := func(id protocol.NodeID) bool {
		return regions.Host().IsSuspected(id) || node.meta.IsGatewayBypassed(id)
	}
	router.UseFailureDetector(routing.FailureDetector{NodeID: node.description.ID(), IsSuspected: isSuspected, MonitorPeer: regions.Host().MonitorPeer})
	router.ServeRelay(server)
	node.meta.UseStoreRelays(server, regions.Host().ListReturnedPeers)
	node.tasks.Go(func() error { return segments.Run(ctx, regions.Rows()) })
	announcer := fragment.NewAnnouncer(node.description.ID(), router)
	node.tasks.Go(func() error { return announcer.Run(ctx) })
	fragments := fragment.Register(fragment.Config{
		NodeID: node.description.ID(), Server: server, Store: regions, Segments: segments, Announcer: announcer, Router: router,
		Scheduler:         node.startScheduler(),
		Memory:            memory,
		OutputMemoryLimit: divisibleBytes / 100 * exchangePercent,
		SpillDirectory:    &spill.Directory{FS: node.newReservingFS(), Path: config.DataDir, Limit: spillLimit},
	})
	fragment.ServeSegmentWaits(server, regions.Rows(), segments)
	export.Register(server, export.Config{NodeID: node.description.ID(), Store: regions, Router: router, Memory: memory, FS: node.newReservingFS()})
	capture.Register(server, regions, memory, node.registry)
	checksum.Register(server, regions, segments, config.Logger)
	storeAgent, err := agent.Start(agent.Config{
		NodeID: node.description.ID(), TakeRegionLoads: regions.TakeRegionLoads, RequestLockResolution: regions.RequestLockResolution,
		Host: regions.Host(), Rows: regions.Rows(), Meta: node.meta, Server: server, IsDiskStalled: member.IsDiskStalled, Logger: config.Logger,
	}, joined)
	if err != nil {
		return err
	}
	node.addCleanup(storeAgent.Close)
	node.followCatchUp(ctx, member, regions.Host())
	node.tasks.Go(func() error { return node.relayConditions(ctx, member, regions.Host()) })
	node.startActivitySampler(ctx, regions, &member.Conditions)
	node.markReady(member, func(ctx context.Context) {
		member.Conditions.IsStopping.Store(true)
		node.awaitLeaderTransfers(ctx, regions.Host())
		fragments.Drain(ctx)
	})
	return member.Run(ctx, storeAgent.HandleHeartbeat)
}

// getSnapshotRate returns the replication.Config.SnapshotRate for the machine.
func (n *node) getSnapshotRate() int {
	const oneCoreRate, ratePerCore, maxCoreCount = 8 << 20, 72 << 20, 8
	switch coreCount := int(n.description.CoreCount); {
	case !n.ownsProcess():
		return 0
	case coreCount == 1:
		return oneCoreRate // Each burst delays all the machine's requests.
	default:
		return ratePerCore * min(coreCount, maxCoreCount)
	}
}
