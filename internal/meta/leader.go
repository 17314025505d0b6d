package meta

import (
	"context"
	"time"

	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// proposalRetryDelay separates attempts that the replica has rejected while this node leads.
const proposalRetryDelay = 10 * time.Millisecond

// leader holds the services of one term in which this node leads. Each owns its own state, and names the others that it uses.
type leader struct {
	term         *term
	timestamps   *timestampService
	registry     *registry
	routes       *routeService
	admin        *regionAdmin
	collector    *garbageCollector
	gatewayCalls *callRelay
	sequences    *sequenceService
}

// startLeader starts to serve in the term with termNumber. The returned function stops and waits for that.
func (s *Service) startLeader(ctx context.Context, replica *replication.Replica, termNumber uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	current := &term{config: &s.config, metrics: s.metrics, host: s.host, router: s.router, ctx: ctx, number: termNumber, replica: replica, state: replica.Machine().(*state)}
	current.tasks.Go(func() {
		started := &leader{term: current}
		for started.prepare() != nil {
			if !timeutil.Sleep(ctx, proposalRetryDelay) {
				return
			}
		}
		s.config.Logger.Info("leading the meta group", "term", termNumber)
		tasks := started.connectServices(s.resolvePeer)
		s.serving.Store(started)
		s.leaderChanges.Fire()
		for _, task := range tasks {
			current.tasks.Go(task)
		}
	})
	return func() {
		cancel()
		current.tasks.Wait()
		s.serving.Store(nil)
	}
}

// connectServices follows prepare. It creates the other services, and returns their background tasks.
func (l *leader) connectServices(resolvePeer func(protocol.NodeID) (string, bool)) []func() {
	current := l.term
	l.routes = &routeService{term: current, changes: current.startBatcher(current.getChangeInterval)}
	l.registry.changes, l.registry.heartbeats = l.routes.changes, current.startBatcher(func() time.Duration { return heartbeatBatchInterval })
	operators, repairer := &operatorRunner{term: current, routes: l.routes}, &groupRepairer{term: current, resolvePeer: resolvePeer}
	l.admin, l.collector = &regionAdmin{term: current, operators: operators}, &garbageCollector{term: current, timestamps: l.timestamps}
	l.gatewayCalls, l.sequences = &callRelay{term: current}, &sequenceService{term: current}
	return []func(){
		l.timestamps.runReservations, l.timestamps.runStateCheck, l.registry.runRegistry, l.registry.runOwnerWeights,
		repairer.runGroupRepair, operators.runScheduler, l.collector.runGC,
	}
}

// prepare waits for the commands of earlier terms, creates the services that continue from them, and reserves timestamps above theirs.
func (l *leader) prepare() error {
	current := l.term
	if err := current.confirmTerm(current.ctx); err != nil {
		return err
	}
	var isNewCluster bool
	current.state.inspect(func() {
		isNewCluster, l.timestamps = current.state.cluster.ClusterId == 0, newTimestampService(current)
		l.registry = &registry{term: current, timestamps: l.timestamps, liveness: livenessTracker{
			startTime: time.Now(), clock: &current.commits, inheritedSilences: current.state.listSilences(), heartbeats: map[protocol.NodeID]heartbeat{},
		}}
	})
	if isNewCluster {
		if _, err := current.propose(current.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_SetClusterId{SetClusterId: membership.GenerateID()}}); err != nil {
			return err
		}
	}
	var clusterID uint64
	current.state.inspect(func() { clusterID = current.state.cluster.ClusterId })
	// A node that has crashed before its first heartbeat has taken the ID of a peer, which may be of another cluster.
	identity := current.config.Client.Identity
	if identity.SetClusterID(clusterID); identity.GetClusterID() != clusterID {
		return &transport.ForeignClusterError{ClusterID: clusterID, PeerClusterID: identity.GetClusterID()}
	}
	if err := l.timestamps.beginStateCheck(); err != nil {
		return err
	}
	return l.timestamps.reserveTimestamps()
}
