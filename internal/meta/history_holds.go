package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tessel/internal/protocol"
)

func (c *garbageCollector) swapHistoryHold(ctx context.Context, request *protocol.SwapHistoryHoldRequest) (*protocol.SwapHistoryHoldResponse, error) {
	result, err := c.propose(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_SwapHistoryHold{SwapHistoryHold: request}})
	if err != nil {
		return nil, err
	}
	return &protocol.SwapHistoryHoldResponse{Verdict: result.(protocol.SwapHistoryHoldResponse_Verdict)}, nil
}

func (c *garbageCollector) listHistoryHolds(ctx context.Context, _ *protocol.MetaAck) (*protocol.ListHistoryHoldsResponse, error) {
	if err := c.confirmTerm(ctx); err != nil {
		return nil, err
	}
	response := &protocol.ListHistoryHoldsResponse{}
	c.state.inspect(func() {
		response.Holds, response.SafePoint = slices.Clone(c.state.gc.HistoryHolds), c.state.gc.SafePoint
	})
	return response, nil
}

// applyHoldSwap accepts the repetition of a request.
func (s *state) applyHoldSwap(swap *protocol.SwapHistoryHoldRequest) protocol.SwapHistoryHoldResponse_Verdict {
	holds, name := s.gc.HistoryHolds, cmp.Or(swap.Next, swap.Previous).GetName()
	var current *protocol.HistoryHold
	index := slices.IndexFunc(holds, func(hold *protocol.HistoryHold) bool { return hold.Name == name })
	if index >= 0 {
		current = holds[index]
	}
	switch {
	case proto.Equal(current, swap.Next):
		return protocol.SwapHistoryHoldResponse_VERDICT_SWAPPED
	case !proto.Equal(current, swap.Previous):
		return protocol.SwapHistoryHoldResponse_VERDICT_CHANGED
	case swap.Next == nil:
		s.gc.HistoryHolds = slices.Delete(holds, index, index+1)
	case swap.Next.Timestamp < s.gc.SafePoint:
		return protocol.SwapHistoryHoldResponse_VERDICT_BELOW_SAFE_POINT
	case current != nil:
		holds[index] = swap.Next
	case len(holds) >= protocol.MaxHistoryHoldCount:
		return protocol.SwapHistoryHoldResponse_VERDICT_TOO_MANY
	default:
		s.gc.HistoryHolds = append(holds, swap.Next)
	}
	s.writer.put(gcRecord, 0, s.gc)
	return protocol.SwapHistoryHoldResponse_VERDICT_SWAPPED
}

// lowerToHoldsBeforeClockGaps returns retentionStart, or the oldest hold that exceeds its maximum lag only by time in clock gaps.
// The leader calls it before it proposes a safe point, so that the replicas of all releases apply that alike.
func (s *state) lowerToHoldsBeforeClockGaps(retentionStart uint64) uint64 {
	limit := retentionStart
	for _, hold := range s.gc.HistoryHolds {
		start, maxLag, heldTS := protocol.Timestamp(retentionStart), time.Duration(hold.MaxLagNanoseconds), protocol.Timestamp(hold.Timestamp)
		if hold.Timestamp >= s.gc.SafePoint && heldTS.Add(maxLag) < start && heldTS >= protocol.SubtractRunningTime(start, maxLag, s.cluster.ClockGaps) {
			limit = min(limit, hold.Timestamp)
		}
	}
	return limit
}

// lowerToHistoryHolds returns the highest safe point at or below retentionStart that the holds allow.
func (s *state) lowerToHistoryHolds(retentionStart uint64) uint64 {
	limit := retentionStart
	for _, hold := range s.gc.HistoryHolds {
		if hold.Timestamp >= s.gc.SafePoint && uint64(protocol.Timestamp(hold.Timestamp).Add(time.Duration(hold.MaxLagNanoseconds))) >= retentionStart {
			limit = min(limit, hold.Timestamp)
		}
	}
	return limit
}
