package meta

import (
	"context"
	"errors"
	"time"

	"tessel/internal/membership"
	"tessel/internal/meta/oracle"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

var errTermNotConfirmed = errors.New("this meta node cannot confirm the term")

// timestampService owns the oracle, the check that its limit is not that of an old disk, and the retention window that follows its time.
type timestampService struct {
	*term
	oracle *oracle.Oracle
	// inheritedLimit is the timestamp limit of the earlier terms.
	inheritedLimit  protocol.Timestamp
	stateCheck      stateCheck
	retentionWindow *retentionWindow
}

// newTimestampService runs with the state locked, once that has the commands of all earlier terms.
func newTimestampService(current *term) *timestampService {
	limit := protocol.Timestamp(current.state.cluster.TimestampLimit)
	return &timestampService{
		term: current, oracle: oracle.New(limit, time.Now(), current.config.GetClockOffset), inheritedLimit: limit,
		stateCheck:      stateCheck{id: membership.GenerateID()},
		retentionWindow: current.state.inheritRetentionWindow(current.config.Retention),
	}
}

func (s *timestampService) reserveTimestamps() error {
	limit := s.oracle.PlanLimit(time.Now())
	_, err := s.propose(s.ctx, &protocol.MetaCommand{
		Kind:            &protocol.MetaCommand_RaiseTimestampLimit{RaiseTimestampLimit: uint64(limit)},
		RetentionWindow: s.retentionWindow.describe(limit.Add(-oracle.ReservationWindow)),
	})
	if err == nil {
		s.oracle.RaiseLimit(limit)
		s.commits.recordCommit()
	}
	return err
}

func (s *timestampService) runReservations() {
	for timeutil.Sleep(s.ctx, oracle.ReservationInterval) {
		s.logFailure("reserve timestamps", s.reserveTimestamps())
	}
}

func (s *timestampService) getTimestamps(ctx context.Context, request *protocol.GetTimestampsRequest) (*protocol.GetTimestampsResponse, error) {
	if err := s.checkKnownTimestamp(ctx, protocol.Timestamp(request.KnownTimestamp)); err != nil {
		return nil, err
	}
	response := &protocol.GetTimestampsResponse{}
	first, steadyTS, err := s.oracle.Allocate(request.Count, time.Now())
	if err == nil && request.TermToConfirm != 0 {
		response.FollowerNodeIds, err = s.listConfirmers(request.TermToConfirm)
	} else if err == nil {
		// Without this, a leader that was paused would issue timestamps below those of its successor.
		err = s.confirmTerm(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.metrics.timestamps.Add(float64(request.Count))
	response.FirstTimestamp, response.SteadyTimestamp, response.CatalogWatermark = uint64(first), uint64(steadyTS), s.state.catalogWatermark.Load()
	response.AbandonmentEpoch = s.state.abandonmentEpoch.Load()
	return response, nil
}

// listConfirmers confirms term for this node, and returns the other voters.
func (s *timestampService) listConfirmers(term uint64) (nodeIDs []uint64, err error) {
	group := s.replica.Region()
	if term != s.number || group.HasUnfinishedChange() || !s.replica.ConfirmsTerm(term) {
		return nil, errTermNotConfirmed
	}
	for _, member := range group.Replicas {
		if member.NodeId != s.config.Node.NodeId {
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

func (s *timestampService) raiseCatalogWatermark(ctx context.Context, request *protocol.RaiseCatalogWatermarkRequest) (*protocol.MetaAck, error) {
	return s.acknowledge(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_RaiseCatalogWatermark{RaiseCatalogWatermark: request.Timestamp}})
}
