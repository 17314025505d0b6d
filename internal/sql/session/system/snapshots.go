package system

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxSnapshotNameBytes is the length of the longest identifier.
const maxSnapshotNameBytes = 63

// FindSnapshot returns the named snapshot called name, or an error if there is none.
func (c *Cluster) FindSnapshot(ctx context.Context, name string) (*protocol.NamedSnapshot, error) {
	snapshots, err := c.Meta.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(snapshots, func(snapshot *protocol.NamedSnapshot) bool { return snapshot.Name == name }); index >= 0 {
		return snapshots[index], nil
	}
	return nil, sqlerror.New(sqlerror.UndefinedObject, "snapshot %q does not exist", name).WithHint("tessel.snapshots lists the snapshots.")
}

// getReadTimestamp returns tessel.read_timestamp if it is set, and otherwise the present.
func getReadTimestamp(ctx context.Context, state State) (protocol.Timestamp, error) {
	if readTS := state.Settings().ReadTimestamp; readTS != 0 {
		return readTS, nil
	}
	return state.Cluster().Meta.GetTimestamp(ctx)
}

func createSnapshot(state State, arguments []types.Datum) error {
	ctx, cluster, name := state.Context(), state.Cluster(), arguments[0].Text()
	if name == "" || len(name) > maxSnapshotNameBytes {
		return sqlerror.New(sqlerror.InvalidParameterValue, "the name of a snapshot must have 1 to %d bytes, not %d", maxSnapshotNameBytes, len(name))
	}
	readTS, err := getReadTimestamp(ctx, state)
	if err != nil {
		return err
	}
	definitions, err := cluster.Catalog.GetSnapshot(ctx, readTS)
	if err != nil {
		return err
	}
	var lastID keys.TableID
	for id := range definitions.MapKeyPrefixes() {
		lastID = max(lastID, id)
	}
	var verdict protocol.SnapshotVerdict
	err = runSnapshotChange(ctx, func(ctx context.Context) (err error) {
		verdict, err = cluster.Meta.CreateSnapshot(ctx, &protocol.NamedSnapshot{Name: name, Timestamp: uint64(readTS), EndKey: keys.TableSpan(lastID).End})
		return err
	})
	switch verdict {
	case protocol.SnapshotVerdict_SNAPSHOT_VERDICT_DUPLICATE_NAME:
		return sqlerror.New(sqlerror.DuplicateObject, "snapshot %q already exists", name)
	case protocol.SnapshotVerdict_SNAPSHOT_VERDICT_BELOW_SAFE_POINT:
		return sqlerror.New(sqlerror.SnapshotTooOld, "snapshot too old: timestamp %d is below the GC safe point", readTS)
	case protocol.SnapshotVerdict_SNAPSHOT_VERDICT_TOO_MANY:
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "cannot create snapshot %q: the cluster has the maximum of %d snapshots", name, protocol.MaxSnapshotCount).
			WithHint("Remove one with tessel.drop_snapshot.")
	default:
		return err
	}
}

func dropSnapshot(state State, arguments []types.Datum) error {
	snapshot, err := state.Cluster().FindSnapshot(state.Context(), arguments[0].Text())
	if err != nil {
		return err
	}
	return runSnapshotChange(state.Context(), func(ctx context.Context) error { return state.Cluster().Meta.DropSnapshot(ctx, snapshot) })
}

// runSnapshotChange lets change finish although ctx ends, as a commit does, because meta applies it long before it answers.
func runSnapshotChange(ctx context.Context, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), metaclient.UnavailableTimeout)
	defer cancel()
	if err := change(ctx); err != nil {
		return sqlerror.New(sqlerror.StatementCompletionUnknown, "the change of the snapshot may have taken effect: %v", err).WithHint("tessel.snapshots lists the snapshots.")
	}
	return nil
}

func listSnapshots(state State) (rows []row, err error) {
	snapshots, err := state.Cluster().Meta.ListSnapshots(state.Context())
	for _, snapshot := range snapshots {
		readTime := types.TimestampFromTime(protocol.Timestamp(snapshot.Timestamp).Time())
		rows = append(rows, row{"name": snapshot.Name, "read_time": readTime, "read_timestamp": int64(snapshot.Timestamp)})
	}
	return rows, err
}
