package catalog

import (
	"context"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/txn"
)

// After the catalog has lost writes, other regions keep the rows, entries and fields with the IDs that those have
// assigned. So the next IDs are above the highest ones in the data.

// skippedIDCount is for the lost IDs that only the memory of a node has: those of roles, counters and versions.
const skippedIDCount = 1 << 16

// reserveIDs returns the first of count consecutive IDs that are never returned again.
func (c *Catalog) reserveIDs(ctx context.Context, count uint64) (keys.TableID, error) {
	var first uint64
	err := c.Counters.runReservation(ctx, func(transaction *txn.Transaction) (err error) {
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
	unused := keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID + keys.TableID(stored)), End: keys.Max}
	highest, err := c.findMaximum(ctx, transaction.GetStatementTS(), unused, func(row mvcc.Mutation) (uint64, error) { return uint64(keys.DecodeTableID(row.Key)), nil })
	if err != nil {
		return 0, err
	}
	return max(stored, highest) + skippedIDCount, writeCounter(transaction, timelineCounter, timeline, 0)
}

// skipLostColumnIDs reads all rows of table. It fails if one has a value outside the type of its column.
func (e *Editor) skipLostColumnIDs(table *schema.Table) error {
	codec := rowcodec.New(table)
	highest, err := e.catalog.findMaximum(e.ctx, e.transaction.GetStatementTS(), keys.TableSpan(table.ID), func(row mvcc.Mutation) (uint64, error) {
		return uint64(rowcodec.FindLastColumnID(row.Value)), checkStoredRow(codec, row)
	})
	table.LastColumnID = max(table.LastColumnID, schema.ColumnID(highest))
	return err
}

// findMaximum returns the highest result of measure for any row of span, or 0. It keeps one response of each store in memory, and measures those concurrently.
func (c *Catalog) findMaximum(ctx context.Context, readTS protocol.Timestamp, span keys.Span, measure func(mvcc.Mutation) (uint64, error)) (maximum uint64, err error) {
	var mutex sync.Mutex
	err = c.router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, []keys.Span{span}, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		response, err := routing.Call(ctx, batch.Store, protocol.StoreReadRows, &protocol.RowsRequest{ReadTs: uint64(readTS), Spans: protocol.NewSpans(batch.Spans)})
		if err != nil {
			return nil, err
		} else if response.IsTooOld {
			return nil, &txn.SnapshotTooOldError{Timestamp: readTS}
		}
		rows, err := mvcc.ParseMutationList(response.Rows)
		if err != nil {
			return nil, err
		}
		c.router.UpdateRoutes(response.Rejection.GetRoutes())
		var highest uint64
		for i := range rows.Len() {
			measured, err := measure(rows.Get(i))
			if err != nil {
				return nil, err
			}
			highest = max(highest, measured)
		}
		mutex.Lock()
		defer mutex.Unlock()
		maximum = max(maximum, highest)
		return protocol.KeySpans(response.Rejection.GetSpans()), nil
	})
	return maximum, err
}
