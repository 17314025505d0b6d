package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"tessel/internal/membership"
	"tessel/internal/meta/sequencepool"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// proposalRetryDelay separates attempts that the replica has rejected while this node leads.
const proposalRetryDelay = 10 * time.Millisecond

// leader is the state of one term in which this node leads.
type leader struct {
	*Service
	// ctx ends with the term.
	ctx             context.Context
	term            uint64
	replica         *replication.Replica
	state           *state
	oracle          *oracle
	retentionWindow *retentionWindow
	// inheritedLimit is the timestamp limit of the earlier terms.
	inheritedLimit protocol.Timestamp
	// tasks holds the goroutines of the term.
	tasks sync.WaitGroup

	liveness            livenessTracker
	heartbeats, changes *commandBatcher
	gatewayCalls        callRelay
	sequencePools       sequencepool.Pools
	// operatorEnds fires after Scheduler.Finish.
	operatorEnds syncutil.Broadcast
	stateCheck   stateCheck
}

// startLeader starts to serve in term. The returned function stops and waits for that.
func (s *Service) startLeader(ctx context.Context, replica *replication.Replica, term uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	started := &leader{Service: s, ctx: ctx, term: term, replica: replica, state: replica.Machine().(*state)}
	started.liveness = livenessTracker{startTime: time.Now(), heartbeats: map[protocol.NodeID]heartbeat{}}
	started.tasks.Go(func() {
		for started.prepare() != nil {
			if !timeutil.Sleep(ctx, proposalRetryDelay) {
				return
			}
		}
		s.config.Logger.Info("leading the meta group", "term", term)
		started.startBatchers()
		s.serving.Store(started)
		s.leaderChanges.Fire()
		for _, task := range []func(){started.runReservations, started.runStateCheck, started.runRegistry, started.runGroupRepair, started.runScheduler, started.runGC} {
			started.tasks.Go(task)
		}
	})
	return func() {
		cancel()
		started.tasks.Wait()
		s.serving.Store(nil)
	}
}

// prepare waits for the commands of earlier terms, and reserves timestamps above theirs.
func (l *leader) prepare() error {
	if err := l.confirmTerm(l.ctx); err != nil {
		return err
	}
	var isNewCluster bool
	l.state.inspect(func() {
		isNewCluster = l.state.cluster.ClusterId == 0
		l.inheritedLimit = protocol.Timestamp(l.state.cluster.TimestampLimit)
		l.liveness.inheritedSilences = l.state.listSilences()
		l.oracle = newOracle(l.inheritedLimit, time.Now())
		l.retentionWindow = l.state.inheritRetentionWindow(l.config.Retention)
		l.oracle.getClockOffset = l.config.GetClockOffset
	})
	if isNewCluster {
		if _, err := l.propose(l.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_SetClusterId{SetClusterId: membership.GenerateID()}}); err != nil {
			return err
		}
	}
	var clusterID uint64
	l.state.inspect(func() { clusterID = l.state.cluster.ClusterId })
	// A node that has crashed before its first heartbeat has taken the ID of a peer, which may be of another cluster.
	identity := l.config.Client.Identity
	if identity.SetClusterID(clusterID); identity.GetClusterID() != clusterID {
		return &transport.ForeignClusterError{ClusterID: clusterID, PeerClusterID: identity.GetClusterID()}
	}
	if err := l.beginStateCheck(); err != nil {
		return err
	}
	return l.reserveTimestamps()
}

// propose replicates command, and returns its result once this node has applied it.
func (l *leader) propose(ctx context.Context, command *protocol.MetaCommand) (any, error) {
	data, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	for {
		epoch := l.replica.Region().Epoch
		result, err := l.host.Propose(ctx, replication.Proposal{RegionID: firstRegionID, Epoch: protocol.Epoch(epoch), Data: data})
		if _, isRejected := errors.AsType[*replication.RejectionError](err); !isRejected || l.replica.Region().Epoch == epoch {
			return result, err
		}
	}
}

func (l *leader) acknowledge(ctx context.Context, command *protocol.MetaCommand) (*protocol.MetaAck, error) {
	_, err := l.propose(ctx, command)
	return &protocol.MetaAck{}, err
}

// logFailure logs the error, if any, of a periodic task that will run again. A leader without a
// quorum has all its proposals rejected, which is no news.
func (l *leader) logFailure(task string, err error) {
	if _, isRejected := errors.AsType[*replication.RejectionError](err); err != nil && !isRejected && l.ctx.Err() == nil {
		l.config.Logger.Warn("meta leader could not "+task, "error", err)
	}
}
