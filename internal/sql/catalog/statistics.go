package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/schema"
)

const (
	// An estimate is refreshed after minEstimateAge plus estimateAgePerRegion for each of the table's
	// regions, which keeps the load on meta independent of the region count.
	minEstimateAge       = 2 * time.Second
	estimateAgePerRegion = 4 * time.Millisecond
	// firstEstimateTimeout bounds the delay of planning by a table's first estimate.
	firstEstimateTimeout = 500 * time.Millisecond
	// A row count that changes by significantRatio and significantRowCount invalidates cached plans.
	significantRatio    = 2
	significantRowCount = 1000

	// The assumed stored sizes of a row without its columns, and of a variable-length value.
	rowOverheadBytes   = 24
	variableValueBytes = 12
)

// statistics holds row counts that are estimated from region sizes, for the tables that were planned.
type statistics struct {
	mu        sync.Mutex
	estimates map[keys.TableID]*estimate
	// generation increases when an estimate changes significantly.
	generation atomic.Uint64
}

type estimate struct {
	rowBytes float64
	// rowCount and plannedRowCount, its value at the last change of generation, are 0 if unknown.
	rowCount, plannedRowCount float64
	refreshTime               time.Time
}

// GetStatisticsGeneration returns a number that changes when cached plans should be replaced.
func (c *Catalog) GetStatisticsGeneration() uint64 { return c.statistics.generation.Load() }

// EstimateRowCount returns the approximate number of rows in table, or 0 if that is unknown.
func (c *Catalog) EstimateRowCount(ctx context.Context, table *schema.Table) float64 {
	s := &c.statistics
	s.mu.Lock()
	entry, isKnown := s.estimates[table.ID]
	if !isKnown {
		entry = &estimate{rowBytes: estimateRowBytes(table)}
		s.estimates[table.ID] = entry
	}
	s.mu.Unlock()
	if !isKnown {
		ctx, cancel := context.WithTimeout(ctx, firstEstimateTimeout)
		defer cancel()
		// After a failure, the background refresh supplies the estimate.
		_ = c.loadEstimates(ctx, []keys.TableID{table.ID})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return entry.rowCount
}

func estimateRowBytes(table *schema.Table) float64 {
	size := float64(rowOverheadBytes)
	for _, column := range table.Columns {
		if fixedSize := column.Type.Size(); fixedSize > 0 {
			size += float64(fixedSize)
		} else {
			size += variableValueBytes
		}
	}
	return size
}

// RefreshEstimates brings all estimates up to date with the region sizes that meta knows.
func (c *Catalog) RefreshEstimates(ctx context.Context) error { return c.refreshEstimates(ctx, true) }

func (c *Catalog) refreshEstimates(ctx context.Context, isForced bool) error {
	tables, s := c.getNewestSnapshot().MapKeyPrefixes(), &c.statistics
	var dueIDs []keys.TableID
	s.mu.Lock()
	maps.DeleteFunc(s.estimates, func(id keys.TableID, _ *estimate) bool { return tables[id] == nil })
	for id, entry := range s.estimates {
		if isForced || !time.Now().Before(entry.refreshTime) {
			dueIDs = append(dueIDs, id)
		}
	}
	s.mu.Unlock()
	if len(dueIDs) == 0 {
		return nil
	}
	slices.Sort(dueIDs)
	return c.loadEstimates(ctx, dueIDs)
}

// loadEstimates charges each region to the table of its start key. ids is sorted.
func (c *Catalog) loadEstimates(ctx context.Context, ids []keys.TableID) error {
	spans := make([]keys.Span, len(ids))
	for i, id := range ids {
		spans[i] = keys.TableSpan(id)
	}
	regions, err := c.meta.ListRegions(ctx, spans...)
	if err != nil {
		return err
	}
	sizes, regionCounts := map[keys.TableID]uint64{}, map[keys.TableID]int{}
	for _, region := range regions {
		id := keys.DecodeTableID(region.Route.Region.StartKey)
		sizes[id] += region.SizeBytes
		regionCounts[id]++
	}
	s := &c.statistics
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		entry := s.estimates[id]
		if entry == nil {
			continue
		}
		entry.rowCount = float64(sizes[id]) / entry.rowBytes
		entry.refreshTime = time.Now().Add(minEstimateAge + time.Duration(regionCounts[id])*estimateAgePerRegion)
		lower, higher := min(entry.rowCount, entry.plannedRowCount), max(entry.rowCount, entry.plannedRowCount)
		if higher > lower*significantRatio+significantRowCount {
			entry.plannedRowCount = entry.rowCount
			s.generation.Add(1)
		}
	}
	return nil
}
