package metaclient

import (
	"context"
	"errors"
	"fmt"

	"tessel/internal/protocol"
)

// The refusals of SwapHistoryHold, besides ErrBelowSafePoint.
var (
	ErrHoldChanged  = errors.New("the history hold differs from the expected one")
	ErrTooManyHolds = fmt.Errorf("the cluster has %d history holds", protocol.MaxHistoryHoldCount)
)

// SwapHistoryHold replaces the hold that equals previous by next, which has the same name. A nil previous creates a hold,
// and a nil next drops one. The oracle must have issued next.Timestamp or a later one.
func (c *Client) SwapHistoryHold(ctx context.Context, previous, next *protocol.HistoryHold) error {
	response, err := Call(ctx, c, protocol.SwapHistoryHold, &protocol.SwapHistoryHoldRequest{Previous: previous, Next: next})
	switch response.GetVerdict() {
	case protocol.SwapHistoryHoldResponse_VERDICT_CHANGED:
		return ErrHoldChanged
	case protocol.SwapHistoryHoldResponse_VERDICT_BELOW_SAFE_POINT:
		return ErrBelowSafePoint
	case protocol.SwapHistoryHoldResponse_VERDICT_TOO_MANY:
		return ErrTooManyHolds
	default:
		return err
	}
}

// ListHistoryHolds returns the holds in the order of their creation. Those below safePoint are lost.
func (c *Client) ListHistoryHolds(ctx context.Context) (holds []*protocol.HistoryHold, safePoint protocol.Timestamp, err error) {
	response, err := Call(ctx, c, protocol.ListHistoryHolds, &protocol.MetaAck{})
	return response.GetHolds(), protocol.Timestamp(response.GetSafePoint()), err
}
