// Package gateway wires the SQL layer of a gateway node: the wire protocol, the
// sessions, the catalog and the transaction client. A gateway has no durable state.
package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/admission"
	"tessel/internal/console"
	"tessel/internal/credentials"
	"tessel/internal/exec/spill"
	"tessel/internal/metaclient"
	"tessel/internal/pgwire"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/system"
	"tessel/internal/sql/tablelock"
	"tessel/internal/store/fragment"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

const (
	// The shares of the node's memory limit for one query, and for the pool of all connections, statements and
	// transactions. The rest is for routes, caches and the garbage collector.
	queryMemoryPercent, poolPercent = 25, 60
	// exchangePercent is for the rows that the gateway retains as the owner of stores.
	exchangePercent = 10
	// poolStallTimeout ends the wait for memory that idle clients hold.
	poolStallTimeout = 5 * time.Second
)

// Config holds what a gateway needs from its node.
type Config struct {
	// Node describes the gateway, which has joined the cluster.
	Node   *protocol.Node
	Meta   *metaclient.Client
	Router *routing.Router
	// Server serves other nodes at Node.PeerAddress.
	Server *transport.Server
	// Scheduler runs the tasks of exchanges.
	Scheduler *admission.Scheduler
	// FS has the directories of backups.
	FS vfs.FS
	// MemoryLimit is the node's limit in bytes.
	MemoryLimit int64
	// Throttle is nil if the node shares its process.
	Throttle *admission.Throttle
	// SpillDirectory is nil if queries may not use temporary files.
	SpillDirectory *spill.Directory
	// AllowsCommitFaults lets sessions pause and abandon their commits, for tests.
	AllowsCommitFaults bool
	// SlowQueryThreshold is the duration from which a statement is logged, or 0 for no log.
	SlowQueryThreshold time.Duration
	// AdminHandlers gets the paths of the console, which shows Version.
	AdminHandlers *http.ServeMux
	Version       string
	// Credentials is nil if clients need neither TLS nor a password.
	Credentials *credentials.Node
	Shutdown    pgwire.Shutdown
	Logger      *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Serve answers SQL on listener until ctx ends. It closes listener, and returns once all its goroutines have ended.
func Serve(ctx context.Context, config Config, listener net.Listener) error {
	transactions := txn.NewClient(config.Meta, config.Router, config.Logger, config.Registerer)
	transactions.ServeAsOwner(config.Server, config.Node.ID())
	defer transactions.Close()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	memory := admission.NewMemoryPool(config.MemoryLimit/100*poolPercent, poolStallTimeout)
	memory.RegisterMetrics(config.Registerer)
	definitions := catalog.New(config.Meta, config.Router, transactions, memory, config.Logger)
	tableLocks := tablelock.NewManager(config.Meta, transactions, definitions)
	cluster := system.Cluster{
		Meta: config.Meta, Router: config.Router, FS: config.FS, Transactions: transactions, Memory: memory,
		Catalog: definitions, TableLocks: tableLocks,
		Activity: activity.NewTracker(activity.Config{
			GetDrainTimeout: tableLocks.GetDrainTimeout, FindCommit: transactions.FindCommit,
			Meta: config.Meta, Node: config.Node, SlowQueryThreshold: config.SlowQueryThreshold, Logger: config.Logger, Registerer: config.Registerer,
		}),
	}
	background.Go(func() { cluster.Activity.Run(ctx) })
	background.Go(func() { cluster.Catalog.Run(ctx) })
	background.Go(func() { ddl.RemoveAbandonedBuilds(ctx, cluster.Catalog, tableLocks, config.Logger) })
	background.Go(func() { cluster.Catalog.TrackWatermark(ctx) })

	console.Register(config.AdminHandlers, console.Config{Cluster: cluster, GatewayName: config.Node.Name, Version: config.Version})

	fragments := fragment.Register(fragment.Config{
		NodeID: config.Node.ID(), Server: config.Server, Transactions: transactions, Router: config.Router, Scheduler: config.Scheduler,
		Memory: memory, OutputMemoryLimit: config.MemoryLimit / 100 * exchangePercent, SpillDirectory: config.SpillDirectory,
	})
	engine := session.NewEngine(session.Config{
		Cluster:            cluster,
		Throttle:           config.Throttle,
		AllowsCommitFaults: config.AllowsCommitFaults,
		SpillDirectory:     config.SpillDirectory,
		QueryMemoryLimit:   config.MemoryLimit / 100 * queryMemoryPercent,
		Logger:             config.Logger,
		Registerer:         config.Registerer,
	})
	defer engine.Close()
	background.Go(func() { engine.DropAbandonedSchemas(ctx) })
	defer fragments.Drain(ctx)
	return pgwire.NewServer(engine, config.Credentials, config.Logger).Serve(ctx, listener, config.Shutdown)
}
