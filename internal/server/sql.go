package server

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"tessel/internal/admission"
	"tessel/internal/backup"
	"tessel/internal/console"
	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/pgwire"
	"tessel/internal/routing"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/sql/session/system"
	"tessel/internal/sql/tablelock"
	"tessel/internal/store/fragment"
	"tessel/internal/subscription/apply"
	"tessel/internal/transport"
	"tessel/internal/txn"
	"tessel/internal/upgrade"
)

const (
	// The shares of the node's memory limit for one query, and for the pool of all connections, statements and
	// transactions. The rest is for routes, caches and the garbage collector.
	gatewayQueryMemoryPercent, gatewayPoolPercent = 25, 60
	// gatewayExchangePercent is for the rows that the gateway retains as the owner of stores.
	gatewayExchangePercent = 10
	// gatewayPoolStallTimeout ends the wait for memory that idle clients hold.
	gatewayPoolStallTimeout = 5 * time.Second
)

// serveSQL wires the SQL layer of a gateway that has joined the cluster, and answers on its listener until ctx ends.
// It closes the listener, and returns once all its goroutines have ended. Closing stopping starts a graceful shutdown.
func (n *node) serveSQL(ctx context.Context, router *routing.Router, peerServer *transport.Server, stopping <-chan struct{}) error {
	config, memoryLimit := n.config, n.getDivisibleMemory()
	var spillDirectory *spill.Directory
	if config.DataDir != "" {
		spillDirectory = &spill.Directory{FS: n.newReservingFS(), Path: config.DataDir, Limit: spillLimit}
	}
	var throttle *admission.Throttle
	var gate *admission.Gate
	if n.ownsProcess() {
		throttle = admission.NewThrottle(exec.GetMaxWorkerCount())
		marker, err := admission.NewPollMarker()
		if err != nil {
			return err
		}
		gate = admission.NewGate(runtime.GOMAXPROCS(0))
		gate.RegisterMetrics(n.registry)
		n.tasks.Go(func() error { return errors.Join(gate.Run(ctx, marker.Wait), marker.Close()) })
	}
	scheduler := n.startScheduler()
	transactions := txn.NewClient(n.meta, router, config.Logger, n.registry)
	transactions.ServeAsOwner(peerServer, n.description.ID())
	defer transactions.Close()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	memory := admission.NewMemoryPool(memoryLimit/100*gatewayPoolPercent, gatewayPoolStallTimeout)
	memory.RegisterMetrics(n.registry)
	definitions := catalog.New(n.meta, router, transactions, memory, config.Logger)
	tableLocks := tablelock.NewManager(n.meta, transactions, definitions)
	cluster := system.Cluster{
		Meta: n.meta, Router: router, FS: config.FS, Transactions: transactions, Memory: memory,
		Catalog: definitions, TableLocks: tableLocks,
		Activity: activity.NewTracker(activity.Config{
			GetDrainStatus: tableLocks.GetDrainStatus, FindCommit: transactions.FindCommit, ReportRowLocks: transactions.ReportRowLocks,
			ReportSessionLocks: transactions.ReportSessionLocks,
			Meta:               n.meta, Node: n.description, SlowQueryThreshold: config.SlowQueryThreshold, Logger: config.Logger, Registerer: n.registry,
		}),
	}
	background.Go(func() { cluster.Activity.Run(ctx) })
	background.Go(func() { cluster.Catalog.Run(ctx) })
	background.Go(func() { cluster.Catalog.TrackWatermark(ctx) })
	background.Go(func() { cluster.Catalog.ShareWithGateways(ctx, peerServer, n.client, n.description.ID()) })
	background.Go(func() { upgrade.Run(ctx, n.meta, upgrade.ListMigrations(definitions), config.Logger) })

	background.Go(func() {
		backup.Supervise(ctx, cluster.NewBackupJob(memoryLimit/100*gatewayQueryMemoryPercent), n.description.Name, config.Logger, n.registry)
	})

	console.Register(&n.adminHandlers, console.Config{Cluster: cluster, GatewayName: n.description.Name, Version: config.Version})

	fragments := fragment.Register(fragment.Config{
		NodeID: n.description.ID(), Server: peerServer, Transactions: transactions, Router: router, Scheduler: scheduler,
		Memory: memory, OutputMemoryLimit: memoryLimit / 100 * gatewayExchangePercent, SpillDirectory: spillDirectory,
	})
	engine := session.NewEngine(session.Config{
		Cluster:            cluster,
		Throttle:           throttle,
		Gate:               gate,
		AllowsCommitFaults: config.AllowsCommitFaults,
		SpillDirectory:     spillDirectory,
		QueryMemoryLimit:   memoryLimit / 100 * gatewayQueryMemoryPercent,
		Logger:             config.Logger,
		Registerer:         n.registry,
	})
	defer engine.Close()
	background.Go(func() { engine.DropAbandonedSchemas(ctx) })
	background.Go(func() { engine.MaintainPartitions(ctx) })
	background.Go(func() { engine.EndAbandonedBuilds(ctx) })
	stopSubscriptions := apply.Start(ctx, apply.Config{
		Catalog: definitions, Engine: engine, GatewayName: n.description.Name, Logger: config.Logger, Registerer: n.registry,
	})
	defer stopSubscriptions()
	defer fragments.Drain(ctx)
	sqlServer := pgwire.NewServer(engine, config.Credentials, config.Logger)
	n.meta.SetBeforeTimestampUse(sqlServer.EndSessionsClosedDuringStall)
	return sqlServer.Serve(ctx, n.listener, pgwire.Shutdown{Start: stopping, Delay: config.ShutdownDelay})
}
