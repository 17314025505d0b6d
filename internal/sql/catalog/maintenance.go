package catalog

import (
	"context"
	"errors"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// dropInterval is the time between searches for spans that a failed gateway has dropped.
const dropInterval = time.Minute

// Run does the background work until ctx ends.
func (c *Catalog) Run(ctx context.Context) {
	dropTicker, estimateTicker := time.NewTicker(dropInterval), time.NewTicker(minEstimateAge)
	defer dropTicker.Stop()
	defer estimateTicker.Stop()
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { c.Estimator.maintainStatistics(ctx) })
	background.Go(func() { c.Loads.announceLoads(ctx) })
	background.Go(func() { c.Counters.poolBatcher.Run(ctx) })
	background.Go(func() { c.preloadSnapshots(ctx) })
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-dropTicker.C:
			err = errors.Join(c.deleteDroppedSpans(ctx), c.repeatDueDrops(ctx))
		case <-c.dropSignal:
			err = c.deleteDroppedSpans(ctx)
		case <-estimateTicker.C:
			err = c.Estimator.refreshSizes(ctx)
		}
		if err != nil && ctx.Err() == nil {
			c.logger.Warn("catalog maintenance failed and will be repeated", "error", err)
		}
	}
}

// preloadSnapshots keeps the cache of an idle gateway current, so that its next statement needs no region of the catalog.
// After a change or a table lock of this gateway it runs at once, so that the others can copy the result.
func (c *Catalog) preloadSnapshots(ctx context.Context) {
	for {
		select {
		case <-time.After(watermarkInterval):
		case <-c.preloadSignal:
			_, _ = c.meta.GetTimestamp(ctx) // It brings the new watermark, as TrackWatermark does after a failure.
		case <-ctx.Done():
			return
		}
		err := c.refreshLockSnapshot(ctx)
		if err == nil {
			_, err = c.GetCurrentSnapshot(ctx)
		}
		if err != nil && ctx.Err() == nil {
			c.logger.Debug("cannot load the current catalog", "error", err)
		}
	}
}

func (c *Catalog) signalDrop() {
	c.dropSignal.Notify()
}

// deleteDroppedSpans hands the spans of dropped tables to meta, and deletes their statistics.
func (c *Catalog) deleteDroppedSpans(ctx context.Context) error {
	return c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		rows, err := transaction.Scan(ctx, keys.TableSpan(droppedTableID))
		if err != nil {
			return err
		}
		// Their spans go to meta in a later round, once this transaction has won against their publication.
		if err := c.abandonFailedRestorations(ctx, transaction); err != nil {
			return err
		}
		for _, row := range rows {
			id := getSystemKeyID(row.Key)
			if err := c.meta.DropSpan(ctx, keys.TableSpan(id), transaction.ReadTS()); err != nil {
				return err
			} else if err := writeValue(transaction, newSystemKey(reportedDropsTableID, id), transaction.ReadTS()); err != nil {
				return err
			}
			for _, systemTableID := range []keys.TableID{droppedTableID, statisticsHeadersTableID, statisticsTableID, buildHeartbeatsTableID} {
				if err := transaction.Delete(newSystemKey(systemTableID, id)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// repeatDueDrops hands each span to meta once more when its deletion is due, because an old meta disk forgets it.
func (c *Catalog) repeatDueDrops(ctx context.Context) error {
	return c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		rows, err := transaction.Scan(ctx, keys.TableSpan(reportedDropsTableID))
		if err != nil {
			return err
		}
		for _, row := range rows {
			var dropTS protocol.Timestamp
			if err := decodeValue(row.Value, &dropTS); err != nil {
				return err
			} else if dropTS > c.meta.GetSafePoint() {
				continue
			}
			span := keys.TableSpan(getSystemKeyID(row.Key))
			if err := c.meta.DropSpan(ctx, span, dropTS); err != nil {
				return err
			} else if c.router.CheckMajority(span, nil) != nil {
				continue // Meta may forget the span again before the region can delete it.
			}
			if err := transaction.Delete(row.Key); err != nil {
				return err
			}
		}
		return nil
	})
}
