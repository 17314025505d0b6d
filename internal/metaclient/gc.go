package metaclient

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// GetGCState returns the safe point, the horizon and the spans whose data may be deleted.
func (c *Client) GetGCState(ctx context.Context) (*protocol.GetGCStateResponse, error) {
	return Call(ctx, c, protocol.GetGCState, &protocol.GetGCStateRequest{})
}

// AdvanceHorizon records that no lock at or below horizon is left in the whole key space. Meta
// caps the value at the safe point.
func (c *Client) AdvanceHorizon(ctx context.Context, horizon protocol.Timestamp) error {
	_, err := Call(ctx, c, protocol.AdvanceHorizon, &protocol.AdvanceHorizonRequest{Horizon: uint64(horizon)})
	return err
}

// DropSpan has the data of span deleted once the GC safe point has passed dropTimestamp. Nothing
// may write to span again.
func (c *Client) DropSpan(ctx context.Context, span keys.Span, dropTimestamp protocol.Timestamp) error {
	_, err := Call(ctx, c, protocol.DropSpan, &protocol.DropSpanRequest{Span: protocol.NewSpan(span), DropTimestamp: uint64(dropTimestamp)})
	return err
}
