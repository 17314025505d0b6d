package catalog

import (
	"context"
	"errors"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/tablescan"
	"tessel/internal/timeutil"
	"tessel/internal/vector"
)

const (
	// A load ends after one to two loadIntervals without a statement. Segments that existed earlier would slow it down.
	loadInterval = time.Second
	// minLoadedRowCount is the size of a load from which the first scan would notice that it lacks segments.
	minLoadedRowCount = 100_000
)

// loadTracker finds the tables whose bulk loads have ended. It is safe for concurrent use.
type loadTracker struct {
	mu    sync.Mutex
	loads map[keys.TableID]*tableLoad
}

type tableLoad struct {
	table          *schema.Table
	rowCount       int64
	statementCount int
	// isRecent is set if a statement has ended since the last call of takeEndedLoads.
	isRecent bool
}

// BeginLoad notes a statement that loads rows into table, until the call of end. Once a large load has
// ended, the stores build the table's column segments without waiting for its first scan.
func (c *Catalog) BeginLoad(table *schema.Table) (end func(rowCount int64)) {
	t := &c.loads
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.loads == nil {
		t.loads = map[keys.TableID]*tableLoad{}
	}
	if t.loads[table.ID] == nil {
		t.loads[table.ID] = &tableLoad{}
	}
	load := t.loads[table.ID]
	load.table, load.statementCount = table, load.statementCount+1
	return func(rowCount int64) {
		t.mu.Lock()
		defer t.mu.Unlock()
		load.rowCount, load.statementCount, load.isRecent = load.rowCount+rowCount, load.statementCount-1, true
	}
}

func (t *loadTracker) takeEndedLoads() (tables []*schema.Table) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, load := range t.loads {
		if load.statementCount == 0 && !load.isRecent {
			// A partitioned table has no rows of its own.
			if delete(t.loads, id); load.rowCount >= minLoadedRowCount && load.table.PartitionKey == nil {
				tables = append(tables, load.table)
			}
		}
		load.isRecent = false
	}
	return tables
}

// announceLoads has the segments of loaded tables built, until ctx ends.
func (c *Catalog) announceLoads(ctx context.Context) {
	for timeutil.Sleep(ctx, loadInterval) {
		var err error
		for _, table := range c.loads.takeEndedLoads() {
			err = errors.Join(err, c.scanRegionStarts(ctx, table))
		}
		if err != nil && ctx.Err() == nil {
			c.logger.Warn("announcing a loaded table failed, so its first scan will build its segments", "error", err)
		}
	}
}

// scanRegionStarts scans at most one key of each region of table. That makes all its replicas build segments.
func (c *Catalog) scanRegionStarts(ctx context.Context, table *schema.Table) error {
	tableSpan := keys.TableSpan(table.ID)
	regions, err := c.meta.ListRegions(ctx, tableSpan)
	if err != nil {
		return err
	}
	spans := make([]keys.Span, len(regions))
	for i, region := range regions {
		start := region.Route.Region.Span().Intersect(tableSpan).Start
		spans[i] = keys.Span{Start: start, End: keys.Next(start)}
	}
	reader, err := c.transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	scanner := tablescan.Scanner{Reader: &distributor.Reader{Router: c.router, Transaction: reader, MemoryPool: c.memory}}
	return scanner.Scan(ctx, plan.Scan{Table: table}, keys.NewSpanSet(spans...), 0, func(*vector.Batch) error { return nil })
}
