package catalog

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/txn"
)

// The catalog's region may lose its last writes when it enters a new timeline. Other regions keep the rows, entries and
// fields with the IDs that those writes have assigned. Their number is unknown, so each timeline skips this many.
const (
	skippedRelationIDCount = 1 << 16
	skippedColumnIDCount   = 100
)

// getTimeline returns the timeline of the counters' region: 0, or the time in seconds at which it has last resumed without a voter.
func (c *Catalog) getTimeline() uint64 {
	if region := c.router.Snapshot().Find(countersPrefix); region != nil {
		return uint64(region.Epoch) >> protocol.TimelineBits
	}
	return 0
}

var countersPrefix = keys.TablePrefix(countersTableID)

// reserveIDs returns the first of count consecutive IDs that are never returned again.
func (c *Catalog) reserveIDs(ctx context.Context, count uint64) (keys.TableID, error) {
	var first uint64
	err := c.runReservation(ctx, func(transaction *txn.Transaction) (err error) {
		if first, err = readCounter(ctx, transaction, relationIDCounter); err != nil {
			return err
		}
		if first, err = c.skipLostIDs(ctx, transaction, first); err != nil {
			return err
		}
		return writeCounter(transaction, relationIDCounter, first, count)
	})
	return keys.FirstUserTableID + keys.TableID(first), err
}

// skipLostIDs returns the value at which relationIDCounter, whose value is stored, continues.
func (c *Catalog) skipLostIDs(ctx context.Context, transaction *txn.Transaction, stored uint64) (uint64, error) {
	timeline := c.getTimeline()
	if timeline == 0 {
		return stored, nil
	}
	if lastTimeline, err := readCounter(ctx, transaction, timelineCounter); err != nil || lastTimeline >= timeline {
		return stored, err
	}
	// An earlier skip may be among the lost writes.
	if region := c.router.Snapshot().FindEndingAt(keys.Max); region != nil {
		stored = max(stored, uint64(keys.DecodeTableID(region.Span.Start)))
	}
	return stored + skippedRelationIDCount, writeCounter(transaction, timelineCounter, timeline, 0)
}

// SkipLostColumnIDs precedes the addition of a column to table.
func (e *Editor) SkipLostColumnIDs(table *schema.Table) {
	timeline := e.catalog.getTimeline()
	if table.ColumnTimeline < timeline && e.snapshot.WithoutUncommittedChanges().MapKeyPrefixes()[table.ID] != nil {
		table.LastColumnID += min(skippedColumnIDCount, (schema.MaxColumnID-table.LastColumnID)/2)
	}
	table.ColumnTimeline = timeline
}
