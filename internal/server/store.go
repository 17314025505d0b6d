package server

import (
	"cmp"
	"context"
	"time"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/segment"
	"tessel/internal/store"
	"tessel/internal/store/agent"
	"tessel/internal/store/checksum"
	"tessel/internal/store/export"
	"tessel/internal/store/fragment"
)

// The shares of getDivisibleMemory. The rest is for Raft and the garbage collector. They exceed 100, because
// the limit is soft and they are rarely all full.
const (
	checkCachePercent  = 3
	engineCachePercent = 25
	exchangePercent    = 5
	lockPercent        = 20
	queryPercent       = 20
	segmentPercent     = 35
)

// storeStallTimeout is long, because no client can keep a store's memory: each request ends by itself.
const storeStallTimeout = time.Minute

// RunStore runs a store until ctx ends or the node fails.
func RunStore(ctx context.Context, config Config) error {
	return runNodeWithDisk(ctx, config, protocol.NodeRole_NODE_ROLE_STORE, startStore)
}

func startStore(ctx context.Context, node *node) error {
	config, divisibleBytes := node.config, node.getDivisibleMemory()
	engine, member, err := node.openEngine(ctx, divisibleBytes/100*engineCachePercent, mvcc.NewComparer())
	if err != nil {
		return err
	}
	member.Conditions.GetBusyShare = config.GetBusyShare
	// Until the replicas are open, calls fail at once and go to other stores.
	server := node.serveTransport(ctx)
	joined, err := member.Join(ctx)
	if err != nil {
		return err
	}
	router := routing.NewRouter(node.meta, node.client)
	router.MaxFanOut = config.MaxFanOut
	node.addCleanup(router.Close)
	segments, err := segment.OpenStore(segment.Config{
		DB:                 engine.DB,
		FS:                 node.newReservingFS(),
		Directory:          node.getPath(segmentDirectory),
		MemoryLimit:        cmp.Or(config.SegmentMemoryLimit, divisibleBytes/100*segmentPercent),
		PrepareBuildThread: node.newOneCoreThreadPreparer(compactionNice),
		PrepareThread:      node.newOneCoreThreadPreparer(writeNice),
		Logger:             config.Logger,
		Registerer:         node.registry,
	})
	if err != nil {
		return err
	}
	memory := admission.NewMemoryPool(divisibleBytes/100*queryPercent, storeStallTimeout)
	memory.RegisterMetrics(node.registry)
	regions, err := store.Open(store.Config{
		NodeID:            node.description.ID(),
		Address:           node.description.Address,
		Engine:            engine,
		Server:            server,
		Client:            node.client,
		Meta:              node.meta,
		Router:            router,
		AwaitLearner:      segments.WaitForSegments,
		PrepareSoleWorker: node.newOneCoreThreadPreparer(writeNice),
		FirstNewRegionID:  protocol.RegionID(joined.LastRegionId + 1),
		Mirror:            node.findMirrorDirectory(),
		RecordDiskCounter: func(hostCtx context.Context) error {
			// The host cannot be closed while it opens.
			callCtx, cancel := context.WithCancel(hostCtx)
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			return member.RecordCounter(callCtx)
		},
		Observer:        segments,
		Memory:          memory,
		CheckCacheBytes: divisibleBytes / 100 * checkCachePercent,
		LockMemoryLimit: divisibleBytes / 100 * lockPercent,
		Registerer:      node.registry,
		Logger:          config.Logger,
	})
	if err != nil {
		return err
	}
	node.addCleanup(regions.Close)
	router.UseFailureDetector(func(id protocol.NodeID) bool {
		return regions.Host().IsSuspected(id) || node.meta.IsGatewayBypassed(id)
	})
	router.ServeRelay(server)
	node.tasks.Go(func() error { return segments.Run(ctx, regions.Rows()) })
	announcer := fragment.NewAnnouncer(node.description.ID(), router)
	node.tasks.Go(func() error { return announcer.Run(ctx) })
	fragment.Register(fragment.Config{
		NodeID: node.description.ID(), Server: server, Store: regions, Segments: segments, Announcer: announcer, Router: router,
		Scheduler:         node.startScheduler(),
		Memory:            memory,
		OutputMemoryLimit: divisibleBytes / 100 * exchangePercent,
		SpillDirectory:    &spill.Directory{FS: node.newReservingFS(), Path: config.DataDir, Limit: spillLimit},
	})
	export.Register(server, regions, node.newReservingFS())
	checksum.Register(server, regions, segments, config.Logger)
	storeAgent, err := agent.Start(agent.Config{
		NodeID: node.description.ID(), TakeRegionLoads: regions.TakeRegionLoads,
		Host: regions.Host(), Rows: regions.Rows(), Meta: node.meta, Server: server, IsDiskStalled: member.IsDiskStalled, Logger: config.Logger,
	}, joined)
	if err != nil {
		return err
	}
	node.addCleanup(storeAgent.Close)
	node.delayReadiness(ctx, node.newCatchUpCheck(ctx, regions.Host()))
	node.startActivitySampler(ctx, regions, &member.Conditions)
	node.markReady(member, func(ctx context.Context) {
		member.Conditions.IsStopping.Store(true)
		node.awaitLeaderTransfers(ctx, regions.Host())
	})
	return member.Run(ctx, storeAgent.HandleHeartbeat)
}
