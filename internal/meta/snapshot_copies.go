package meta

import (
	"context"
	"slices"

	"tessel/internal/protocol"
)

// A group that has lost its state would forget named snapshots, and collect their versions. So each store syncs a
// copy of their list, and returns it in the state check, which precedes every round of garbage collection.

// changeSnapshots proposes command, and waits until a store has synced the result.
func (c *garbageCollector) changeSnapshots(ctx context.Context, command *protocol.MetaCommand) (any, error) {
	if err := c.timestamps.stateCheck.requireComplete(); err != nil {
		return nil, err
	}
	result, err := c.propose(ctx, command)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	var version uint64
	c.state.inspect(func() { version = c.state.gc.SnapshotsVersion })
	return result, c.state.snapshotCopies.WaitUntil(ctx, func() (isCopied bool) {
		c.state.inspect(func() { isCopied = c.state.copiedSnapshotsVersion >= version })
		return isCopied
	})
}

func (s *state) saveSnapshots() {
	s.gc.SnapshotsVersion = max(s.gc.SnapshotsVersion+1, s.cluster.TimestampLimit)
	s.writer.put(gcRecord, 0, s.gc)
}

// applySnapshotCopy takes the copy of an accepted heartbeat.
func (s *state) applySnapshotCopy(request *protocol.HeartbeatRequest) {
	if copied := request.SnapshotCopy; copied.GetVersion() > s.gc.SnapshotsVersion {
		s.gc.SnapshotsVersion, s.gc.Snapshots, s.gc.DroppedSnapshotCount = copied.Version, copied.Snapshots, copied.DroppedSnapshotCount
		s.writer.put(gcRecord, 0, s.gc)
	}
	if request.SnapshotCopyVersion > s.copiedSnapshotsVersion {
		s.copiedSnapshotsVersion = request.SnapshotCopyVersion
		s.snapshotCopies.Fire()
	}
}

// newSnapshotCopy returns nil unless request is from a store with an older copy.
func (s *state) newSnapshotCopy(request *protocol.HeartbeatRequest) *protocol.SnapshotCopy {
	// The snapshots of releases before 0.5.0 have no version.
	version := max(s.gc.SnapshotsVersion, uint64(min(len(s.gc.Snapshots), 1)))
	if request.Node.Role != protocol.NodeRole_NODE_ROLE_STORE || request.SnapshotCopyVersion >= version {
		return nil
	}
	return &protocol.SnapshotCopy{Version: version, Snapshots: slices.Clone(s.gc.Snapshots), DroppedSnapshotCount: s.gc.DroppedSnapshotCount}
}
