package catalog

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// majorityCheckInterval is the time between two checks whether a drop waits for a region without a majority.
const majorityCheckInterval = time.Second

// waitForWriters is WaitForCommits for the tables that snapshot changes. If it drops all of them and one has a region without a
// majority, the wait may cover all other tables instead, which sets isIndirect. A commit that is then in flight writes only dropped rows.
func (c *Catalog) waitForWriters(ctx context.Context, snapshot *Snapshot, storageIDs []keys.TableID) (_ protocol.Timestamp, isIndirect bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	indirectResult := make(chan protocol.Timestamp, 1)
	if len(storageIDs) > 0 && snapshot.dropsChangedTables() {
		go func() {
			if drainedTS, err := c.waitForOtherTables(ctx, snapshot, storageIDs); err == nil {
				indirectResult <- drainedTS
				cancel()
			}
		}()
	}
	drainedTS, err := c.WaitForCommits(ctx, storageIDs)
	if err != nil && len(indirectResult) > 0 {
		return <-indirectResult, true, nil
	}
	return drainedTS, false, err
}

// waitForOtherTables waits until a region of droppedIDs has no majority, and then for the commits on the remaining tables.
func (c *Catalog) waitForOtherTables(ctx context.Context, snapshot *Snapshot, droppedIDs []keys.TableID) (protocol.Timestamp, error) {
	for timeutil.Sleep(ctx, majorityCheckInterval) {
		if !slices.ContainsFunc(droppedIDs, func(id keys.TableID) bool { return c.router.CheckMajority(keys.TableSpan(id), nil) != nil }) {
			continue
		}
		var otherIDs []keys.TableID
		for _, relation := range snapshot.WithoutUncommittedChanges().ListRelations() {
			if relation.Table != nil && snapshot.LookupID(relation.ID) != nil {
				otherIDs = append(otherIDs, relation.Table.ID)
			}
		}
		return c.WaitForCommits(ctx, otherIDs)
	}
	return 0, ctx.Err()
}

// dropsChangedTables reports whether the uncommitted changes drop each table that they change.
func (s *Snapshot) dropsChangedTables() bool {
	return !slices.ContainsFunc(s.ListChangedTables(), func(table *Relation) bool { return s.LookupID(table.ID) != nil })
}
