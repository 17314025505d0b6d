package meta

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tessel/internal/protocol"
)

// The log orders the creation of a named snapshot against each rise of the safe point, and a creation below the
// safe point is refused. A round of garbage collection reads the safe point and the snapshots together, so
// every snapshot that it does not know is at or above its safe point.

func (c *garbageCollector) createSnapshot(ctx context.Context, request *protocol.NamedSnapshot) (*protocol.CreateSnapshotResponse, error) {
	result, err := c.changeSnapshots(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_CreateSnapshot{CreateSnapshot: request}})
	if err != nil {
		return nil, err
	}
	return &protocol.CreateSnapshotResponse{Verdict: result.(protocol.SnapshotVerdict)}, nil
}

func (c *garbageCollector) dropSnapshot(ctx context.Context, request *protocol.NamedSnapshot) (*protocol.MetaAck, error) {
	_, err := c.changeSnapshots(ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_DropSnapshot{DropSnapshot: request}})
	return &protocol.MetaAck{}, err
}

// listSnapshots confirms the term, because a deposed leader could resolve a reused name to its earlier timestamp.
func (c *garbageCollector) listSnapshots(ctx context.Context, _ *protocol.MetaAck) (*protocol.ListSnapshotsResponse, error) {
	if err := c.timestamps.stateCheck.requireComplete(); err != nil {
		return nil, err
	} else if err := c.confirmTerm(ctx); err != nil {
		return nil, err
	}
	response := &protocol.ListSnapshotsResponse{}
	c.state.inspect(func() { response.Snapshots = slices.Clone(c.state.gc.Snapshots) })
	return response, nil
}

func (s *state) findSnapshotIndex(name string) int {
	return slices.IndexFunc(s.gc.Snapshots, func(snapshot *protocol.NamedSnapshot) bool { return snapshot.Name == name })
}

// applySnapshotCreation accepts the repetition of a request.
func (s *state) applySnapshotCreation(created *protocol.NamedSnapshot) protocol.SnapshotVerdict {
	switch index := s.findSnapshotIndex(created.Name); {
	case index >= 0 && s.gc.Snapshots[index].Timestamp == created.Timestamp:
	case index >= 0:
		return protocol.SnapshotVerdict_SNAPSHOT_VERDICT_DUPLICATE_NAME
	case created.Timestamp < s.gc.SafePoint:
		return protocol.SnapshotVerdict_SNAPSHOT_VERDICT_BELOW_SAFE_POINT
	case len(s.gc.Snapshots) >= protocol.MaxSnapshotCount:
		return protocol.SnapshotVerdict_SNAPSHOT_VERDICT_TOO_MANY
	default:
		s.gc.Snapshots = append(s.gc.Snapshots, created)
		slices.SortStableFunc(s.gc.Snapshots, func(a, b *protocol.NamedSnapshot) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		s.saveSnapshots()
	}
	return protocol.SnapshotVerdict_SNAPSHOT_VERDICT_CREATED
}

// applySnapshotDrop compares the timestamp too, so that a repeated request spares a new snapshot of the same name.
func (s *state) applySnapshotDrop(dropped *protocol.NamedSnapshot) {
	if index := s.findSnapshotIndex(dropped.Name); index >= 0 && s.gc.Snapshots[index].Timestamp == dropped.Timestamp {
		s.gc.Snapshots = slices.Delete(s.gc.Snapshots, index, index+1)
		s.gc.DroppedSnapshotCount++
		s.saveSnapshots()
	}
}

func (s *state) listSnapshotTimestamps() (timestamps []uint64) {
	for _, snapshot := range s.gc.Snapshots {
		timestamps = append(timestamps, snapshot.Timestamp)
	}
	return slices.Compact(timestamps)
}

// listSnapshotTimestampsFor returns none unless node is a gateway, because no other takes holds.
func (s *state) listSnapshotTimestampsFor(node *protocol.Node) []uint64 {
	if node.GetRole() != protocol.NodeRole_NODE_ROLE_GATEWAY {
		return nil
	}
	return s.listSnapshotTimestamps()
}

// isInSnapshot reports whether a named snapshot may have the dropped table or index.
func (s *state) isInSnapshot(drop *protocol.DropSpanRequest) bool {
	return slices.ContainsFunc(s.gc.Snapshots, func(snapshot *protocol.NamedSnapshot) bool {
		return snapshot.Timestamp < drop.DropTimestamp && bytes.Compare(drop.Span.KeySpan().Start, snapshot.EndKey) < 0
	})
}
