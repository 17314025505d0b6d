package catalog

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// counterBound ends the blocks of a sequence's counter on all gateways, including those that no call reaches. It is stored
// before the watermark is raised, so a statement with a later timestamp finds it in its gateway's observation.
type counterBound struct {
	// MinIndex is the lowest value of the counter that may be used. The stored counter is never rewound below it.
	MinIndex uint64
	// Timeline is the last timeline of the catalog in which the gateways have reported their blocks.
	Timeline uint64
}

func readBound(ctx context.Context, transaction *txn.Transaction, id keys.TableID) (bound counterBound, err error) {
	err = readValue(ctx, transaction, newSystemKey(counterBoundsTableID, id), &bound)
	return bound, err
}

// raiseBound raises the bound of the counter with id to at least bound, and announces it. No rollback undoes that.
func (c *Catalog) raiseBound(ctx context.Context, id keys.TableID, bound counterBound) error {
	err := c.runReservation(ctx, func(transaction *txn.Transaction) error {
		previous, err := readBound(ctx, transaction, id)
		if err != nil {
			return err
		}
		stored, err := readCounter(ctx, transaction, id)
		if err != nil {
			return err
		}
		// This write conflicts with a concurrent rewind.
		if err := writeCounter(transaction, id, max(stored, bound.MinIndex), 0); err != nil {
			return err
		}
		raised := counterBound{MinIndex: max(previous.MinIndex, bound.MinIndex), Timeline: max(previous.Timeline, bound.Timeline)}
		return writeValue(transaction, newSystemKey(counterBoundsTableID, id), raised)
	})
	if err != nil {
		return err
	}
	return c.RaiseWatermark(ctx)
}

// observeBounds completes next, which follows last, with the bounds that were announced by its watermark.
func (c *Catalog) observeBounds(ctx context.Context, last, next *LockObservation) error {
	if next.bounds, next.boundsChangeTS = last.bounds, last.boundsChangeTS; next.watermark == last.watermark {
		return nil
	}
	reader, err := c.transactions.BeginAt(next.EndTS)
	if err != nil {
		return err
	}
	defer reader.Close()
	rows, err := reader.Scan(ctx, keys.TableSpan(counterBoundsTableID))
	if err != nil {
		return err
	}
	next.bounds = make(map[keys.TableID]counterBound, len(rows))
	for _, row := range rows {
		var bound counterBound
		if err := decodeValue(row.Value, &bound); err != nil {
			return err
		}
		next.bounds[getSystemKeyID(row.Key)] = bound
	}
	if !maps.Equal(next.bounds, last.bounds) {
		next.boundsChangeTS = next.EndTS
	}
	return nil
}

// CheckBoundsUnchanged fails with ErrTableChanged if a transaction that began at readTS may have missed a bound. It must follow CheckTablesUnchanged.
func (c *Catalog) CheckBoundsUnchanged(readTS protocol.Timestamp) error {
	if c.observation.Load().boundsChangeTS > readTS {
		return ErrTableChanged
	}
	return nil
}

// deleteUnusedBounds deletes the bounds of the counters that no sequence names.
func (c *Catalog) deleteUnusedBounds(ctx context.Context) error {
	return c.runTransaction(ctx, func(transaction *txn.Transaction) error {
		rows, err := transaction.Scan(ctx, keys.TableSpan(counterBoundsTableID))
		if err != nil || len(rows) == 0 {
			return err
		}
		snapshot, err := c.GetSnapshot(ctx, transaction.ReadTS())
		if err != nil {
			return err
		}
		var usedIDs []keys.TableID
		for _, relation := range snapshot.ListRelations() {
			if relation.Sequence != nil {
				usedIDs = append(usedIDs, relation.Sequence.listCounterIDs()...)
			}
		}
		for _, row := range rows {
			if !slices.Contains(usedIDs, getSystemKeyID(row.Key)) {
				if err := transaction.Delete(row.Key); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
