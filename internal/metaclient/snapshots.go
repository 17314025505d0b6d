package metaclient

import (
	"context"

	"tessel/internal/protocol"
)

// CreateSnapshot keeps the snapshot's timestamp readable until DropSnapshot. The oracle must have issued that timestamp or a later one.
func (c *Client) CreateSnapshot(ctx context.Context, snapshot *protocol.NamedSnapshot) (protocol.SnapshotVerdict, error) {
	response, err := Call(ctx, c, protocol.CreateSnapshot, snapshot)
	return response.GetVerdict(), err
}

// DropSnapshot removes a result of ListSnapshots, if it still exists.
func (c *Client) DropSnapshot(ctx context.Context, snapshot *protocol.NamedSnapshot) error {
	_, err := Call(ctx, c, protocol.DropSnapshot, snapshot)
	return err
}

// ListSnapshots returns the named snapshots by ascending timestamp.
func (c *Client) ListSnapshots(ctx context.Context) ([]*protocol.NamedSnapshot, error) {
	response, err := Call(ctx, c, protocol.ListSnapshots, &protocol.MetaAck{})
	return response.GetSnapshots(), err
}

// ListSnapshotTimestamps returns the timestamps of the named snapshots, in ascending order.
func (c *Client) ListSnapshotTimestamps(ctx context.Context) (timestamps []uint64, err error) {
	snapshots, err := c.ListSnapshots(ctx)
	for _, snapshot := range snapshots {
		timestamps = append(timestamps, snapshot.Timestamp)
	}
	return timestamps, err
}
