package meta

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

var errNoReplica = errors.New("this meta node has no replica yet")

// Config configures Open.
type Config struct {
	// Node describes this node. Its address is one of Addresses.
	Node *protocol.Node
	// DiskCounter is the counter that the node found on its disk.
	DiskCounter uint64
	// Addresses lists all meta nodes.
	Addresses []string

	RegionSizeBytes uint64
	Retention       time.Duration
	// MergeHoldTime is how long the regions of a forced split, or of one by load, are not merged automatically.
	MergeHoldTime time.Duration
	// StoreDownTime is how long a store is silent before its replicas are rebuilt.
	StoreDownTime time.Duration
	// InitialStoreCount is the number of stores that a new cluster waits for. If it is 0, the cluster
	// waits for placement.ReplicaCount stores, or for fewer once none has joined for 10 s.
	InitialStoreCount int
	// IsPlacementPaused, if not nil, can suspend the automatic repair, balancing and merging of regions.
	IsPlacementPaused func() bool
	// MaxFanOut is that of routing.Router.
	MaxFanOut int
	// GetClockOffset, if not nil, shifts the wall clock of the oracle.
	GetClockOffset func() time.Duration

	Engine      *storage.Engine
	SyncCounter replication.SyncCounterDirectory
	Server      *transport.Server
	Client      *transport.Client
	// Meta is this node's own client of the group.
	Meta   *metaclient.Client
	Logger *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Service is one member of the meta group.
type Service struct {
	config Config
	host   *replication.Host
	router *routing.Router
	// openedHost is host, for the handlers that may run before that is set.
	openedHost atomic.Pointer[replication.Host]
	metrics    metrics
	// peerAddresses maps the protocol.NodeID of a meta node to its address in the state, and polledAddresses
	// to the one in its last poll or answer to a poll.
	peerAddresses, polledAddresses sync.Map

	// serving is nil unless this node leads and is ready for requests.
	serving       atomic.Pointer[leader]
	leaderChanges syncutil.Broadcast

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

type metrics struct {
	timestamps          prometheus.Counter
	operators, requests *prometheus.CounterVec
}

// Open waits for a majority of the addresses or of the voters, or for all if the group is new, and starts this node's
// replica. It returns membership.ErrOldDisk if one of them has recorded a higher disk counter.
func Open(ctx context.Context, config Config) (*Service, error) {
	factory := promauto.With(config.Registerer)
	service := &Service{config: config, metrics: metrics{
		timestamps: factory.NewCounter(prometheus.CounterOpts{Name: "tessel_meta_timestamps_total", Help: "Timestamps issued."}),
		operators: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "tessel_meta_operators_total", Help: "Placement operators that have ended."},
			[]string{"purpose", "succeeded"}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{Name: "tessel_meta_requests_total", Help: "Requests that the node has received as the leader."}, []string{"method"}),
	}}
	if config.Registerer != nil {
		config.Registerer.MustRegister(clusterCollector{service})
	}
	protocol.GetMetaPeerStatus.Handle(config.Server, service.getPeerStatus)
	protocol.AwaitLeadership.Handle(config.Server, service.awaitLeadership)
	initialGroup, err := service.joinGroup(ctx)
	if err != nil {
		return nil, err
	}
	config.Meta.Connect()
	service.host, err = replication.Open(replication.Config{
		NodeID:         config.Node.ID(),
		Address:        config.Node.Address,
		Engine:         config.Engine,
		StateMachine:   stateMachine{engine: config.Engine, regionSizeBytes: config.RegionSizeBytes, peerAddresses: &service.peerAddresses},
		SyncCounter:    config.SyncCounter,
		Server:         config.Server,
		Client:         config.Client,
		ResolveAddress: service.resolvePeer,
		Logger:         config.Logger,
		Registerer:     config.Registerer,
		WorkerCount:    2,

		LoadFollowsLeader: true, SendsHeartbeatEachTick: true,
	})
	if err != nil {
		return nil, err
	}
	if initialGroup != nil {
		if err := service.host.Bootstrap(initialGroup); err != nil {
			service.host.Close()
			return nil, err
		}
	}
	service.openedHost.Store(service.host)
	service.askPeersForCurrentState(ctx)
	service.registerReplicaHandlers()
	service.router = routing.NewRouter(config.Meta, config.Client)
	service.router.MaxFanOut = config.MaxFanOut
	ctx, service.cancel = context.WithCancel(context.WithoutCancel(ctx))
	service.goroutines.Go(func() { service.followLeadership(ctx) })
	service.goroutines.Go(func() { service.followStateChecks(ctx) })
	return service, nil
}

// Close stops the service. The caller has closed Config.Server, and closes the engine afterwards.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
	s.router.Close()
	s.host.Close()
}

func (s *Service) registerReplicaHandlers() {
	s.config.Meta.ServeStores(s.config.Server)
	protocol.ConfirmTerm.Handle(s.config.Server, s.handleConfirmTerm)

	getTimestamps := func(l *leader) *timestampService { return l.timestamps }
	handleAsLeader(s, getTimestamps, protocol.GetTimestamps, (*timestampService).getTimestamps)
	handleAsLeader(s, getTimestamps, protocol.RaiseCatalogWatermark, (*timestampService).raiseCatalogWatermark)
	handleAsLeader(s, getTimestamps, protocol.GetRetentionStart, (*timestampService).getRetentionStart)
	handleAsLeader(s, getTimestamps, protocol.ListClockGaps, (*timestampService).listClockGaps)
	handleAsLeader(s, getTimestamps, protocol.SetRetention, (*timestampService).setRetention)

	getRegistry := func(l *leader) *registry { return l.registry }
	handleAsLeader(s, getRegistry, protocol.Heartbeat, (*registry).recordHeartbeat)
	handleAsLeader(s, getRegistry, protocol.Heartbeats, (*registry).recordHeartbeats)
	handleAsLeader(s, getRegistry, protocol.RecordAbandonment, (*registry).recordAbandonment)
	handleAsLeader(s, getRegistry, protocol.GetAbandonmentLog, (*registry).getAbandonmentLog)
	handleAsLeader(s, getRegistry, protocol.WatchNodes, (*registry).watchNodes)
	handleAsLeader(s, getRegistry, protocol.GetClusterStatus, requireConfirmedStatus((*registry).getClusterStatus))
	handleAsLeader(s, getRegistry, protocol.GetClusterActivity, requireConfirmedStatus((*registry).getClusterActivity))
	handleAsLeader(s, getRegistry, protocol.RecordMigration, (*registry).recordMigration)
	handleAsLeader(s, getRegistry, protocol.SetStoreMode, (*registry).setStoreMode)

	getRoutes := func(l *leader) *routeService { return l.routes }
	handleAsLeader(s, getRoutes, protocol.WatchRoutes, (*routeService).watchRoutes)
	handleAsLeader(s, getRoutes, protocol.GetRegion, (*routeService).getRegion)
	handleAsLeader(s, getRoutes, protocol.ListStoreSpans, (*routeService).listStoreSpans)
	handleAsLeader(s, getRoutes, protocol.ListRegions, (*routeService).listRegions)
	handleAsLeader(s, getRoutes, protocol.MeasureTables, (*routeService).measureTables)
	handleAsLeader(s, getRoutes, protocol.ReportLoad, (*routeService).reportLoad)
	handleAsLeader(s, getRoutes, protocol.ReportRegions, (*routeService).reportRegions)
	handleAsLeader(s, getRoutes, protocol.AllocateRegionIDs, (*routeService).allocateRegionIDs)

	getAdmin := func(l *leader) *regionAdmin { return l.admin }
	handleAsLeader(s, getAdmin, protocol.ChangeRegions, (*regionAdmin).changeRegions)

	getCollector := func(l *leader) *garbageCollector { return l.collector }
	handleAsLeader(s, getCollector, protocol.DropSpan, (*garbageCollector).dropSpan)
	handleAsLeader(s, getCollector, protocol.CreateSnapshot, (*garbageCollector).createSnapshot)
	handleAsLeader(s, getCollector, protocol.DropSnapshot, (*garbageCollector).dropSnapshot)
	handleAsLeader(s, getCollector, protocol.ListSnapshots, (*garbageCollector).listSnapshots)
	handleAsLeader(s, getCollector, protocol.SwapHistoryHold, (*garbageCollector).swapHistoryHold)
	handleAsLeader(s, getCollector, protocol.ListHistoryHolds, (*garbageCollector).listHistoryHolds)

	getGatewayCalls := func(l *leader) *callRelay { return l.gatewayCalls }
	handleAsLeader(s, getGatewayCalls, protocol.CallGateways, (*callRelay).callGateways)
	handleAsLeader(s, getGatewayCalls, protocol.PollGatewayCalls, (*callRelay).pollGatewayCalls)

	getSequences := func(l *leader) *sequenceService { return l.sequences }
	handleAsLeader(s, getSequences, protocol.RunPoolCommands, (*sequenceService).runPoolCommands)
}

// handleAsLeader registers a handler that runs only on the leader, with a context that ends with its
// term. Other nodes relay the call.
func handleAsLeader[Receiver, Request, Response any](
	service *Service, getReceiver func(*leader) Receiver, method transport.Method[Request, Response],
	handle func(Receiver, context.Context, *Request) (*Response, error),
) {
	requests := service.metrics.requests.WithLabelValues(method.GetName())
	method.Handle(service.config.Server, func(ctx context.Context, request *Request) (*Response, error) {
		serving := service.serving.Load()
		if serving == nil {
			replica := service.host.GetReplica(firstRegionID)
			if replica == nil {
				return nil, errNoReplica
			}
			status := replica.Status()
			if status.WaitReason != "" {
				return nil, metaclient.NewWaitError(status.WaitReason)
			}
			return metaclient.Relay(ctx, service.config.Meta, service.config.Node.Address, status.Term, method, request)
		}
		requests.Inc()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(serving.term.ctx, cancel)()
		response, err := handle(getReceiver(serving), ctx, request)
		if err != nil {
			return nil, service.explainFailure(err)
		}
		return response, nil
	})
}

// explainFailure returns err unless this node leads without a quorum because a voter waits for an unreachable node.
func (s *Service) explainFailure(err error) error {
	if replica := s.host.GetReplica(firstRegionID); replica != nil {
		if reason := replica.DescribeWait(); reason != "" {
			return metaclient.NewWaitError(reason)
		}
	}
	return err
}

func (s *Service) awaitLeadership(ctx context.Context, request *protocol.AwaitLeadershipRequest) (*protocol.AwaitLeadershipResponse, error) {
	response := &protocol.AwaitLeadershipResponse{}
	return response, s.leaderChanges.WaitUntil(ctx, func() bool {
		if serving := s.serving.Load(); serving != nil {
			response.Term = serving.term.number
		}
		return response.Term > request.KnownTerm
	})
}

// followLeadership runs a leader for each term in which this node leads.
func (s *Service) followLeadership(ctx context.Context) {
	var leadingTerm uint64
	stopLeader := func() {}
	defer func() { stopLeader() }()
	for {
		select {
		case <-s.host.Changes():
		case <-ctx.Done():
			return
		}
		s.host.TakeChanges()
		replica := s.host.GetReplica(firstRegionID)
		var term uint64
		if replica != nil {
			if status := replica.Status(); status.IsLeader {
				term = status.Term
			}
		}
		if term == leadingTerm {
			continue
		}
		stopLeader()
		if leadingTerm, stopLeader = term, func() {}; term != 0 {
			stopLeader = s.startLeader(ctx, replica, term)
		}
	}
}
