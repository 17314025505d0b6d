package meta

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	// reservationWindow is how far the replicated limit is ahead of the oracle's clock. A new leader
	// starts at the limit, so a window near the time of a failover keeps timestamps near the wall clock.
	reservationWindow   = 750 * time.Millisecond
	reservationInterval = 250 * time.Millisecond
	// reserveHeadroom is the end of the reservation that the oracle's clock does not enter. At a
	// microsecond or two each, it serves over 50,000 requests while a slow disk delays the next reservation.
	reserveHeadroom = 100 * time.Millisecond
)

var (
	errReservationExhausted = errors.New("the oracle has used all timestamps that it has reserved")
	errTermNotConfirmed     = errors.New("this meta node cannot confirm the term")
)

// oracle allocates the timestamps of one term.
type oracle struct {
	mutex sync.Mutex
	// next <= limit, except after skipPast. limit is at most the replicated limit, and next at least that of all earlier terms.
	next, limit protocol.Timestamp
	clock       databaseClock
	// steadyTS is GetTimestampsResponse.SteadyTimestamp.
	steadyTS protocol.Timestamp
	// lastTime is the latest time that a caller has passed. Callers read it before they get the mutex.
	lastTime time.Time
	// getClockOffset is Config.GetClockOffset.
	getClockOffset func() time.Duration
}

func newOracle(previousLimit protocol.Timestamp, now time.Time) *oracle {
	return &oracle{next: previousLimit, limit: previousLimit, clock: databaseClock{anchorTime: now, wallTime: now}}
}

// advanceTime returns now, unless an earlier caller has passed a later time. The mutex is held.
func (o *oracle) advanceTime(now time.Time) time.Time {
	if now.After(o.lastTime) {
		o.lastTime = now
	}
	return o.lastTime
}

// allocate returns the first of count consecutive timestamps, and steadyTS. The first one starts a microsecond.
func (o *oracle) allocate(count uint32, now time.Time) (first, steadyTS protocol.Timestamp, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now = o.advanceTime(now)
	first = max(o.next, min(o.clock.read(now), o.limit.Add(-reserveHeadroom)))
	first = protocol.NewReadTimestamp((first - 1).Time()) + 1
	if first+protocol.Timestamp(count) > o.limit {
		return 0, 0, errReservationExhausted
	}
	o.next = first + protocol.Timestamp(count)
	if wall := o.clock.readWallClock(now); first < wall || o.next > wall.AddPrecisely(protocol.MaxSteadyLead) {
		o.steadyTS = o.next
	}
	return first, o.steadyTS, nil
}

// hasPassed reports whether the oracle allocates only timestamps above timestamp.
func (o *oracle) hasPassed(timestamp protocol.Timestamp) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return timestamp < o.next
}

// skipPast makes hasPassed true of timestamp and of the oracle's clock, and returns the later of the two.
func (o *oracle) skipPast(timestamp protocol.Timestamp, now time.Time) protocol.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	skipped := max(timestamp, o.clock.read(now))
	o.next = max(o.next, skipped+1)
	return skipped
}

// planLimit returns the limit to replicate next.
func (o *oracle) planLimit(now time.Time) protocol.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now = o.advanceTime(now)
	wall := now
	if o.getClockOffset != nil {
		wall = wall.Add(o.getClockOffset())
	}
	if o.clock.synchronize(protocol.NewTimestamp(wall), o.next, now) {
		o.steadyTS = o.next
	}
	return o.clock.read(now).Add(reservationWindow)
}

// raiseLimit lets the oracle allocate below limit, which has been replicated.
func (o *oracle) raiseLimit(limit protocol.Timestamp) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.limit = max(o.limit, limit)
}

func (l *leader) reserveTimestamps() error {
	limit := l.oracle.planLimit(time.Now())
	_, err := l.propose(l.ctx, &protocol.MetaCommand{
		Kind:            &protocol.MetaCommand_RaiseTimestampLimit{RaiseTimestampLimit: uint64(limit)},
		RetentionWindow: l.retentionWindow.describe(limit.Add(-reservationWindow)),
	})
	if err == nil {
		l.oracle.raiseLimit(limit)
		l.liveness.clock.recordCommit()
	}
	return err
}

func (l *leader) runReservations() {
	for timeutil.Sleep(l.ctx, reservationInterval) {
		l.logFailure("reserve timestamps", l.reserveTimestamps())
	}
}

func (l *leader) confirmTerm(ctx context.Context) error {
	term, err := l.host.ConfirmLeadership(ctx, firstRegionID)
	if err == nil && term != l.term {
		return fmt.Errorf("term %d has ended: the current one is %d", l.term, term)
	}
	return err
}

func (l *leader) getTimestamps(ctx context.Context, request *protocol.GetTimestampsRequest) (*protocol.GetTimestampsResponse, error) {
	if err := l.checkKnownTimestamp(ctx, protocol.Timestamp(request.KnownTimestamp)); err != nil {
		return nil, err
	}
	response := &protocol.GetTimestampsResponse{}
	first, steadyTS, err := l.oracle.allocate(request.Count, time.Now())
	if err == nil && request.TermToConfirm != 0 {
		response.FollowerNodeIds, err = l.listConfirmers(request.TermToConfirm)
	} else if err == nil {
		// Without this, a leader that was paused would issue timestamps below those of its successor.
		err = l.confirmTerm(ctx)
	}
	if err != nil {
		return nil, err
	}
	l.metrics.timestamps.Add(float64(request.Count))
	response.FirstTimestamp, response.SteadyTimestamp, response.CatalogWatermark = uint64(first), uint64(steadyTS), l.state.catalogWatermark.Load()
	response.AbandonmentEpoch = l.state.abandonmentEpoch.Load()
	return response, nil
}

// listConfirmers confirms term for this node, and returns the other voters.
func (l *leader) listConfirmers(term uint64) (nodeIDs []uint64, err error) {
	group := l.replica.Region()
	if term != l.term || group.HasUnfinishedChange() || !l.replica.ConfirmsTerm(term) {
		return nil, errTermNotConfirmed
	}
	for _, member := range group.Replicas {
		if member.NodeId != l.config.Node.NodeId {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs, nil
}

func (s *Service) handleConfirmTerm(_ context.Context, request *protocol.ConfirmTermRequest) (*protocol.ConfirmTermResponse, error) {
	if replica := s.host.GetReplica(firstRegionID); replica == nil || !replica.ConfirmsTerm(request.Term) {
		return nil, errTermNotConfirmed
	}
	return &protocol.ConfirmTermResponse{NodeId: s.config.Node.NodeId}, nil
}

func (l *leader) raiseCatalogWatermark(ctx context.Context, request *protocol.RaiseCatalogWatermarkRequest) (*protocol.MetaAck, error) {
	return l.acknowledge(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseCatalogWatermark{RaiseCatalogWatermark: request.Timestamp}})
}
