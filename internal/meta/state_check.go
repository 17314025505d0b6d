package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/membership"
	"tessel/internal/meta/oracle"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// The group loses committed state if its only node, or all of them, return with old disks, or if it resumes without
// a voter. It would then issue timestamps again, and tell the gateways that an old catalog is current.
//
// So the other nodes keep a record outside the group: stores sync their highest timestamp with each write, and the
// limit of their last heartbeat. Every client repeats its highest timestamp. A leader that cannot rule out a loss issues no timestamp
// before each store with replicas has reported or was abandoned. It then continues above all that they know, and raises the catalog watermark.

const (
	stateCheckInterval = 20 * time.Millisecond
	// stateCheckPollInterval is that of a node's test whether any leader has completed the check.
	stateCheckPollInterval = 100 * time.Millisecond
)

// stateCheck is a leader's state for that check.
type stateCheck struct {
	isPending atomic.Bool
	// id is random and immutable. A heartbeat that has it was built in this term.
	id uint64
	// awaited is one of the stores that have yet to report, or nil.
	awaited atomic.Pointer[protocol.Node]
	// reporters has the protocol.NodeID of each node whose limit was checked while the check was pending.
	reporters sync.Map
}

// beginStateCheck does nothing if this node can rule out a loss.
func (s *timestampService) beginStateCheck() error {
	if !s.host.MayHaveLostCommits() {
		return nil
	}
	s.stateCheck.isPending.Store(true)
	_, err := s.propose(s.ctx, &protocol.MetaCommand{
		Kind: &protocol.MetaCommand_MarkCountersUnverified{MarkCountersUnverified: true}, TimeMicroseconds: uint64(time.Now().UnixMicro()),
	})
	return err
}

// markCountersUnverified records that an old disk of any store may pass the check of its counter.
func (s *state) markCountersUnverified(nowMicroseconds uint64) {
	// A running node may watch from a lost version, and would miss each change before a heartbeat shows the loss.
	s.cluster.LastVersion = skipLostValues(s.cluster.LastVersion, nowMicroseconds)
	for _, store := range s.storesByVersion.Values() {
		s.updateNode(store.ID(), func(record *protocol.NodeRecord) { record.IsCounterUnverified = true })
	}
}

// checkKnownTimestamp returns nil once the oracle may serve a client that has received known.
func (s *timestampService) checkKnownTimestamp(ctx context.Context, known protocol.Timestamp) error {
	if err := s.stateCheck.requireComplete(); err != nil || known == 0 || s.oracle.HasPassed(known) {
		return err
	}
	// A former leader is behind too.
	if err := s.confirmTerm(ctx); err != nil {
		return err
	}
	s.config.Logger.Warn("the meta group has lost state: a client has received a later timestamp")
	return s.skipLostState(ctx, known)
}

// checkKnownLimit takes the limit that a node has reported in an accepted heartbeat. It returns HeartbeatResponse.StateCheckId.
func (s *timestampService) checkKnownLimit(ctx context.Context, request *protocol.HeartbeatRequest, known protocol.Timestamp) (stateCheckID uint64, err error) {
	id := request.Node.ID()
	if known > s.getTimestampLimit() {
		s.config.Logger.Warn("the meta group has lost state: a node knows a later timestamp limit", "node_id", id)
		if err := s.skipLostState(ctx, known); err != nil {
			return 0, err
		}
	}
	if s.stateCheck.isPending.Load() && request.Node.Role == protocol.NodeRole_NODE_ROLE_STORE {
		if request.StateCheckId != s.stateCheck.id {
			return s.stateCheck.id, nil
		}
		s.stateCheck.reporters.Store(id, nil)
	}
	return 0, nil
}

func (s *timestampService) getTimestampLimit() (limit protocol.Timestamp) {
	s.state.inspect(func() { limit = protocol.Timestamp(s.state.cluster.TimestampLimit) })
	return limit
}

// skipLostState continues above known. The margin is for timestamps that have reached no store's disk, and so are in no write.
func (s *timestampService) skipLostState(ctx context.Context, known protocol.Timestamp) error {
	var interval time.Duration
	s.state.inspect(func() {
		interval = membership.GetHeartbeatInterval(protocol.NodeRole_NODE_ROLE_STORE, s.state.storesByVersion.Len())
	})
	skipped := s.oracle.SkipPast(known.Add(2*interval+oracle.ReservationWindow), time.Now())
	// No cached catalog has this version, so each gateway reads the current one.
	if _, err := s.raiseCatalogWatermark(ctx, &protocol.RaiseCatalogWatermarkRequest{Timestamp: uint64(skipped)}); err != nil {
		return err
	}
	return s.reserveTimestamps()
}

// runStateCheck completes a pending check. It skips even if no store has shown a loss, which may be shorter than a heartbeat interval.
func (s *timestampService) runStateCheck() {
	for limit := s.getTimestampLimit(); s.stateCheck.isPending.Load(); {
		if s.hasEachStoreReported() && s.skipLostState(s.ctx, limit) == nil {
			s.stateCheck.isPending.Store(false)
		} else if !timeutil.Sleep(s.ctx, stateCheckInterval) {
			return
		}
	}
}

// hasEachStoreReported also sets awaited. Any store with replicas may be the only node that knows of the lost
// timestamps, and no timeout changes that. A state without one may be from before the first store joined.
func (s *timestampService) hasEachStoreReported() bool {
	var awaited *protocol.Node
	hasReporter := false
	s.state.inspect(func() {
		for _, store := range s.state.storesByVersion.Values() {
			if s.state.fingerprints[store.ID()] == 0 || store.IsAbandoned {
				continue
			} else if _, hasReported := s.stateCheck.reporters.Load(store.ID()); hasReported {
				hasReporter = true
			} else if awaited == nil {
				awaited = store
			}
		}
	})
	s.stateCheck.awaited.Store(awaited)
	return hasReporter && awaited == nil
}

// requireComplete names what a pending check waits for.
func (c *stateCheck) requireComplete() error {
	if !c.isPending.Load() {
		return nil
	}
	const cause = "the meta group has restarted with no proof that its disks are current"
	store := c.awaited.Load()
	if store == nil {
		return errors.New(cause + ", and issues no timestamp before the stores have sent a heartbeat")
	}
	return metaclient.NewWaitError(fmt.Sprintf("it waits for node %s, which may know of later timestamps, because %s; start the node, or run 'tessel node abandon %[1]s'",
		store.Address, cause))
}

func (s *Service) isStateCurrent() bool {
	host := s.openedHost.Load()
	return host != nil && !host.MayHaveLostCommits()
}

// askPeersForCurrentState spares this node the check if a majority has current disks, and so each committed entry.
func (s *Service) askPeersForCurrentState(ctx context.Context) {
	if s.isStateCurrent() {
		return
	}
	statuses, _ := s.pollPeers(ctx, s.newPeerCall(s.config.Client))
	current := slices.DeleteFunc(statuses, func(status *protocol.GetMetaPeerStatusResponse) bool { return !status.IsStateCurrent })
	if 2*len(current) > len(s.config.Addresses) {
		s.host.SetMayHaveLostCommits(false)
	}
}

// followStateChecks spares this node the check once any leader issues timestamps.
func (s *Service) followStateChecks(ctx context.Context) {
	for timeutil.Sleep(ctx, stateCheckPollInterval) {
		if s.host.MayHaveLostCommits() {
			if _, err := s.config.Meta.GetTimestamp(ctx); err == nil {
				s.host.SetMayHaveLostCommits(false)
			}
		}
	}
}
