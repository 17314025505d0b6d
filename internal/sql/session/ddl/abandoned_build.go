package ddl

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/tablelock"
	"tessel/internal/timeutil"
)

// maxMissedHeartbeatCount is the number of consecutive intervals without a heartbeat after which a build counts as abandoned.
// maxMissedReferencedKeyCount is that for the index of a referenced key, to which a second build does no harm.
const maxMissedHeartbeatCount, maxMissedReferencedKeyCount = 6, 2

// watchedBuild is a table with committed definitions that are pending.
type watchedBuild struct {
	relation    *catalog.Relation
	heartbeatTS protocol.Timestamp
	missedCount int
}

// EndAbandonedBuilds removes the pending indexes and constraints that no gateway builds any more, until ctx ends. If a build was only
// delayed, it fails as after a concurrent drop, and so never publishes them. The index of a referenced key is finished instead.
func (b *Builder) EndAbandonedBuilds(ctx context.Context, logger *slog.Logger) {
	var builds sync.WaitGroup
	defer builds.Wait()
	finish := func(pending Pending) {
		builds.Go(func() {
			if err := b.buildCommitted(ctx, pending, b.Catalog.BeginLossCheck(), 0, b.publishUnderLock); err != nil && ctx.Err() == nil {
				logger.Warn("building the index of a referenced key failed and will be repeated", "table", pending.Relation.FormatName(), "error", err)
			}
		})
	}
	var watched map[keys.TableID]watchedBuild
	for timeutil.Sleep(ctx, catalog.BuildHeartbeatInterval) {
		var err error
		// After an error the counts start anew, because an outage of the catalog also stops the heartbeats.
		if watched, err = b.checkBuilds(ctx, watched, finish, logger); err != nil && ctx.Err() == nil {
			logger.Debug("cannot check for abandoned builds", "error", err)
		}
	}
}

func (b *Builder) checkBuilds(
	ctx context.Context, previous map[keys.TableID]watchedBuild, finish func(Pending), logger *slog.Logger,
) (map[keys.TableID]watchedBuild, error) {
	snapshot, err := b.Catalog.GetCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	watched := map[keys.TableID]watchedBuild{}
	for _, pending := range listRemovable(snapshot) {
		build, last := watchedBuild{relation: pending.Relation}, previous[pending.Relation.ID]
		if build.heartbeatTS, err = b.Catalog.ReadBuildHeartbeat(ctx, pending.Relation.Table.ID); err != nil {
			return nil, err
		}
		if last.relation != nil && last.heartbeatTS == build.heartbeatTS && snapshot.HasDefinitions([]*catalog.Relation{last.relation}) {
			build.missedCount = last.missedCount + 1
		}
		switch {
		case pending.IsOnlyReferencedKey() && build.missedCount >= maxMissedReferencedKeyCount:
			finish(pending)
		case build.missedCount < maxMissedHeartbeatCount:
			watched[pending.Relation.ID] = build
		default:
			pending.Indexes = slices.DeleteFunc(pending.Indexes, schema.Index.IsReferencedKey)
			if err := discardAbandoned(ctx, b.TableLocks, pending); err != nil {
				return nil, err
			}
			logger.Warn("removed the invalid indexes and constraints of an abandoned build", "table", pending.Relation.Name)
		}
	}
	return watched, nil
}

// listRemovable returns what is pending in snapshot, except from release 0.1.0, which has promised to keep that.
func listRemovable(snapshot *catalog.Snapshot) (removable []Pending) {
	for _, pending := range listPendingSince(&catalog.Snapshot{}, snapshot) {
		pending.Indexes = slices.DeleteFunc(pending.Indexes, func(index schema.Index) bool { return index.AddedVersion == 0 })
		pending.Checks = slices.DeleteFunc(pending.Checks, func(check schema.Check) bool { return check.AddedVersion == 0 })
		if len(pending.Indexes)+len(pending.Checks) > 0 {
			removable = append(removable, pending)
		}
	}
	return removable
}

func discardAbandoned(ctx context.Context, tableLocks *tablelock.Manager, pending Pending) error {
	return tableLocks.RunChange(ctx, 0, tablelock.WaitLimit{}, func(ctx context.Context, editor *catalog.Editor) error {
		if !editor.Snapshot().HasDefinitions([]*catalog.Relation{pending.Relation}) {
			return errChangedDuringBuild
		}
		return pending.discard(ctx, editor)
	}, pending.Relation)
}
