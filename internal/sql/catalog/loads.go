package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/protocol"
	"tessel/internal/routing"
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
	// maxSegmentWaitCount bounds the stores that one load waits for at a time. All of them build meanwhile.
	maxSegmentWaitCount = 16
)

// Loads follows the statements that fill tables, so that their column segments exist before the first scan.
type Loads struct {
	services
	loads loadTracker
}

// loadTracker finds the tables whose bulk loads have ended. It is safe for concurrent use.
type loadTracker struct {
	mu    sync.Mutex
	loads map[keys.TableID]*tableLoad
}

type tableLoad struct {
	// tables has the target or, if that is partitioned, the partitions that have got rows.
	tables         map[keys.TableID]*schema.Table
	startTime      time.Time
	rowCount       int64
	statementCount int
	// isRecent is set if a statement has ended since the last call of takeEndedLoads.
	isRecent bool
}

// BeginLoad notes a statement that loads rows into the table with targetID, until the call of end with the tables that it has
// written. Once a large load has ended, the stores build their column segments without waiting for a scan.
func (ls *Loads) BeginLoad(targetID keys.TableID) (end func(rowCount int64, tables []*schema.Table)) {
	t := &ls.loads
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.loads == nil {
		t.loads = map[keys.TableID]*tableLoad{}
	}
	if t.loads[targetID] == nil {
		t.loads[targetID] = &tableLoad{tables: map[keys.TableID]*schema.Table{}, startTime: time.Now()}
	}
	load := t.loads[targetID]
	load.statementCount++
	return func(rowCount int64, tables []*schema.Table) {
		t.mu.Lock()
		defer t.mu.Unlock()
		load.rowCount, load.statementCount, load.isRecent = load.rowCount+rowCount, load.statementCount-1, true
		for _, table := range tables {
			load.tables[table.ID] = table
		}
	}
}

func (t *loadTracker) takeEndedLoads() (tables []*schema.Table) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, load := range t.loads {
		if load.statementCount == 0 && !load.isRecent {
			if delete(t.loads, id); load.rowCount >= minLoadedRowCount {
				tables = slices.AppendSeq(tables, maps.Values(load.tables))
			}
		}
		load.isRecent = false
	}
	return tables
}

// findLastStatement returns the tables and the duration of the large load of targetID, unless one of its statements is running.
func (t *loadTracker) findLastStatement(targetID keys.TableID) (tables []*schema.Table, duration time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if load := t.loads[targetID]; load != nil && load.statementCount == 0 && load.rowCount >= minLoadedRowCount {
		return slices.Collect(maps.Values(load.tables)), time.Since(load.startTime)
	}
	return nil, 0
}

// announceLoads has the segments of loaded tables built, until ctx ends.
func (ls *Loads) announceLoads(ctx context.Context) {
	for timeutil.Sleep(ctx, loadInterval) {
		var err error
		for _, table := range ls.loads.takeEndedLoads() {
			_, scanErr := ls.scanRegionStarts(ctx, table)
			err = errors.Join(err, scanErr)
		}
		if err != nil && ctx.Err() == nil {
			ls.logger.Warn("announcing a loaded table failed, so its first scan will build its segments", "error", err)
		}
	}
}

// WaitForLoadedSegments follows the commit of rows that a statement has staged for the table with targetID. If that was the last
// statement of a large load, it waits until the stores have the segments, but not for longer than the load has taken. That
// affects only the speed of the next scan, so it reports no error.
func (ls *Loads) WaitForLoadedSegments(ctx context.Context, targetID keys.TableID) {
	tables, duration := ls.loads.findLastStatement(targetID)
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	requests := map[protocol.NodeID]*protocol.WaitForSegmentsRequest{}
	for _, table := range tables {
		storeIDs, _ := ls.scanRegionStarts(ctx, table)
		for _, id := range storeIDs {
			if requests[id] == nil {
				requests[id] = &protocol.WaitForSegmentsRequest{}
			}
			requests[id].TableIds = append(requests[id].TableIds, uint32(table.ID))
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxSegmentWaitCount)
	for id, request := range requests {
		calls.Go(func() error {
			_, err := routing.Call(ctx, ls.router.GetStore(id), protocol.StoreWaitForSegments, request)
			return err
		})
	}
	_ = calls.Wait()
}

// scanRegionStarts scans at most one key of each region of table. That makes all its replicas build segments. It returns their stores.
func (ls *Loads) scanRegionStarts(ctx context.Context, table *schema.Table) (storeIDs []protocol.NodeID, err error) {
	tableSpan := keys.TableSpan(table.ID)
	regions, err := ls.meta.ListRegions(ctx, tableSpan)
	if err != nil {
		return nil, err
	}
	spans := make([]keys.Span, len(regions))
	for i, region := range regions {
		start := region.Route.Region.Span().Intersect(tableSpan).Start
		spans[i] = keys.Span{Start: start, End: keys.Next(start)}
		for _, replica := range region.Route.Region.Replicas {
			storeIDs = append(storeIDs, replica.Node())
		}
	}
	slices.Sort(storeIDs)
	reader, err := ls.transactions.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	scanner := tablescan.Scanner{Reader: &distributor.Reader{Router: ls.router, Transaction: reader, MemoryPool: ls.memory}}
	return slices.Compact(storeIDs), scanner.Scan(ctx, plan.Scan{Table: table}, keys.NewSpanSet(spans...), 0, func(*vector.Batch) error { return nil })
}
