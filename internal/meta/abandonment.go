package meta

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"tessel/internal/protocol"
)

// recordAbandonment precedes the resumption of any region, so no node sees a loss that the log lacks.
func (r *registry) recordAbandonment(ctx context.Context, abandonment *protocol.Abandonment) (*protocol.ChangeRegionsResponse, error) {
	isRecorded, err := r.propose(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_Abandon{Abandon: abandonment}})
	if err != nil || isRecorded.(bool) {
		return &protocol.ChangeRegionsResponse{}, err
	}
	return &protocol.ChangeRegionsResponse{Failure: "another command has abandoned a node meanwhile"}, nil
}

func (r *registry) getAbandonmentLog(ctx context.Context, _ *protocol.MetaAck) (log *protocol.AbandonmentLog, err error) {
	err = r.confirmTerm(ctx)
	r.state.inspect(func() { log = cmp.Or(r.state.abandonmentLog, &protocol.AbandonmentLog{}) })
	return log, err
}

// applyAbandonment reports whether the log has abandonment afterwards.
func (s *state) applyAbandonment(abandonment *protocol.Abandonment) bool {
	known := s.abandonmentLog.GetAbandonments()
	if abandonment.Epoch <= s.abandonmentLog.GetLastEpoch() {
		return slices.ContainsFunc(known, func(other *protocol.Abandonment) bool { return proto.Equal(other, abandonment) })
	}
	s.abandonmentLog = &protocol.AbandonmentLog{Abandonments: append(slices.Clip(known), abandonment)}
	s.abandonmentEpoch.Store(abandonment.Epoch)
	s.writer.put(abandonmentRecord, 0, s.abandonmentLog)
	for _, id := range abandonment.NodeIds {
		s.updateNode(protocol.NodeID(id), func(record *protocol.NodeRecord) {
			record.Node.IsAbandoned, record.Node.IsReplaced, record.Node.IsLive, record.IsDown = true, true, false, true
		})
	}
	if abandonment.MayHaveLostCatalog() {
		s.forgetDrops()
	}
	return true
}

// checkAbandonments refuses a disk that an operator has given up, and takes the abandonments that the group has lost.
func (s *state) checkAbandonments(request *protocol.HeartbeatRequest) protocol.HeartbeatVerdict {
	id := request.Node.ID()
	// A store that has joined after an abandonment knows it. One from before, which even an old meta disk may not
	// list, can have a later history of the regions that have resumed without its report.
	isUnreported := request.Node.Role == protocol.NodeRole_NODE_ROLE_STORE && request.DiskCounter > 0 &&
		slices.ContainsFunc(s.abandonmentLog.GetAbandonments(), func(abandonment *protocol.Abandonment) bool {
			return abandonment.Epoch > request.AbandonmentEpoch && len(abandonment.StoreIds) > 0 && !slices.Contains(abandonment.StoreIds, uint64(id))
		})
	if isUnreported || s.abandonmentLog.HasNode(id) {
		return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ABANDONED
	}
	for _, abandonment := range request.AbandonmentLog.GetAbandonments() {
		s.applyAbandonment(abandonment)
	}
	if request.AbandonmentEpoch > s.abandonmentLog.GetLastEpoch() {
		return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_NEEDS_ABANDONMENTS
	}
	return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ACCEPTED
}

// getAbandonmentLogAfter returns nil unless the log has an abandonment after knownEpoch.
func (s *state) getAbandonmentLogAfter(knownEpoch uint64) *protocol.AbandonmentLog {
	if s.abandonmentLog.GetLastEpoch() <= knownEpoch {
		return nil
	}
	return s.abandonmentLog
}
