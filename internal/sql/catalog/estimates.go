package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/statistics"
)

const (
	// A table's size is read again after minEstimateAge plus estimateAgePerRegion for each of its
	// regions, which keeps the load on meta independent of the region count.
	minEstimateAge       = 2 * time.Second
	estimateAgePerRegion = 4 * time.Millisecond
	// firstEstimateTimeout bounds the delay of planning by a table's first estimate.
	firstEstimateTimeout = 500 * time.Millisecond
	// A row count that changes by significantRatio and significantRowCount invalidates cached plans.
	significantRatio    = 2
	significantRowCount = 1000
	// Statistics are ignored once the table has grown by maxStatisticsGrowth.
	maxStatisticsGrowth = 4

	// The assumed stored sizes of a row without its columns, and of a variable-length value.
	rowOverheadBytes   = 24
	variableValueBytes = 12
)

// Estimate is what the planner knows about the rows of a table.
type Estimate struct {
	// RowCount is 0 if it is unknown.
	RowCount float64
	// Statistics is nil if the table has none that are recent enough.
	Statistics *statistics.Table
}

// Estimator gives the planner the sizes and statistics of tables, and keeps them current.
type Estimator struct {
	services
	getNewestSnapshot func() *Snapshot
	estimates         estimateCache
}

// estimateCache holds an entry for each table that this gateway has planned.
type estimateCache struct {
	mu      sync.Mutex
	entries map[keys.TableID]*estimateEntry
	// generation increases when an estimate changes significantly.
	generation atomic.Uint64
	// memory has the sum of the entries' statisticsBytes. useCount orders their uses.
	memory   admission.MemoryAccount
	useCount uint64
}

// estimateEntry is guarded by estimateCache.mu.
type estimateEntry struct {
	// rowBytes is the size that the column types suggest for a row.
	rowBytes float64
	// sizeBytes is the size of the table's regions, old row versions included. It is read again at refreshTime.
	sizeBytes   uint64
	refreshTime time.Time
	// stored is the zero value if the table has no statistics.
	stored storedStatistics
	// statisticsBytes is charged for stored.Table. It is 0 with isEvicted, when that has only the row count.
	statisticsBytes int64
	isEvicted       bool
	lastUse         uint64
	// plannedRowCount and plannedSampleTS describe the estimate at the last change of generation.
	plannedRowCount float64
	plannedSampleTS protocol.Timestamp
}

func (e *estimateEntry) getEstimate() Estimate {
	if sampled := e.stored.Table; sampled != nil {
		// The sizes that meta knows lag behind a load.
		sampledBytes := max(float64(e.stored.SizeBytes), sampled.RowCount*e.rowBytes/2, 1)
		if growth := max(float64(e.sizeBytes)/sampledBytes, 1); growth <= maxStatisticsGrowth {
			return Estimate{RowCount: sampled.RowCount * growth, Statistics: sampled}
		}
	}
	return Estimate{RowCount: float64(e.sizeBytes) / e.rowBytes}
}

// update applies change to the entry of a table, if there is one.
func (c *estimateCache) update(id keys.TableID, change func(*estimateEntry)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[id]
	if entry == nil {
		return
	}
	change(entry)
	current := entry.getEstimate()
	var sampleTS protocol.Timestamp
	if current.Statistics != nil {
		sampleTS = entry.stored.SampleTS
	}
	lower, higher := min(current.RowCount, entry.plannedRowCount), max(current.RowCount, entry.plannedRowCount)
	if higher > lower*significantRatio+significantRowCount || sampleTS != entry.plannedSampleTS {
		entry.plannedRowCount, entry.plannedSampleTS = current.RowCount, sampleTS
		c.generation.Add(1)
	}
}

// getEntry returns a copy of the entry of table, which it creates if necessary.
func (c *estimateCache) getEntry(table *schema.Table) (entry estimateEntry, existed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if existed = c.entries[table.ID] != nil; !existed {
		c.useCount++
		c.entries[table.ID] = &estimateEntry{rowBytes: estimateRowBytes(table), lastUse: c.useCount}
	}
	return *c.entries[table.ID], existed
}

// listTables removes the entries of the tables that snapshot lacks, and returns the other entries' tables.
func (c *estimateCache) listTables(snapshot *Snapshot) (tables []*schema.Table) {
	relations := snapshot.MapKeyPrefixes()
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, entry := range c.entries {
		if relations[id] == nil {
			c.releaseStatistics(entry)
			delete(c.entries, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.entries)) {
		tables = append(tables, relations[id].Table)
	}
	return tables
}

// GetStatisticsGeneration returns a number that changes when cached plans should be replaced.
func (es *Estimator) GetStatisticsGeneration() uint64 { return es.estimates.generation.Load() }

// GetEstimate returns what is known about table. From its first call, the estimate is kept current. heldBytes is the memory of
// the statistics that the caller holds, to which it adds. Above the limit of the cache, the caller gets no further ones.
func (es *Estimator) GetEstimate(ctx context.Context, table *schema.Table, heldBytes *int64) Estimate {
	entry := es.loadEntry(ctx, table)
	estimate := entry.getEstimate()
	if estimate.Statistics == nil || *heldBytes > getStatisticsLimit(es.memory) {
		return Estimate{RowCount: estimate.RowCount}
	}
	es.estimates.recordUse(table.ID)
	if entry.isEvicted {
		ctx, cancel := context.WithTimeout(ctx, firstEstimateTimeout)
		defer cancel()
		if estimate.Statistics = es.reloadStatistics(ctx, table.ID); estimate.Statistics == nil {
			return estimate
		}
		entry.statisticsBytes = estimate.Statistics.MeasureMemory()
	}
	*heldBytes += entry.statisticsBytes
	return estimate
}

// GetRowCount is GetEstimate without the statistics.
func (es *Estimator) GetRowCount(ctx context.Context, table *schema.Table) float64 {
	entry := es.loadEntry(ctx, table)
	return entry.getEstimate().RowCount
}

func (c *estimateCache) recordUse(id keys.TableID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if entry := c.entries[id]; entry != nil {
		c.useCount++
		entry.lastUse = c.useCount
	}
}

// loadEntry returns a copy of the entry of table, which it fills at the first call.
func (es *Estimator) loadEntry(ctx context.Context, table *schema.Table) estimateEntry {
	entry, existed := es.estimates.getEntry(table)
	if !existed {
		ctx, cancel := context.WithTimeout(ctx, firstEstimateTimeout)
		defer cancel()
		// After a failure, the background refresh supplies the estimate.
		if err := es.loadSizes(ctx, table); err == nil {
			_, _ = es.loadStatistics(ctx, table)
		}
		entry, _ = es.estimates.getEntry(table)
	}
	return entry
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

func (es *Estimator) refreshSizes(ctx context.Context) error {
	dueTables := slices.DeleteFunc(es.estimates.listTables(es.getNewestSnapshot()), func(table *schema.Table) bool {
		entry, _ := es.estimates.getEntry(table)
		return time.Now().Before(entry.refreshTime)
	})
	return es.loadSizes(ctx, dueTables...)
}

// loadSizes charges each region to the table of its start key.
func (es *Estimator) loadSizes(ctx context.Context, tables ...*schema.Table) error {
	snapshot, storageIDs := es.getNewestSnapshot(), make([][]keys.TableID, len(tables))
	var spans []keys.Span
	for i, table := range tables {
		storageIDs[i] = listRowStorageIDs(table, snapshot.findPartitioned(table))
		for _, id := range storageIDs[i] {
			spans = append(spans, keys.TableSpan(id))
		}
	}
	sizes, err := es.meta.MeasureTables(ctx, spans...)
	if err != nil {
		return err
	}
	for i, table := range tables {
		es.estimates.update(table.ID, func(entry *estimateEntry) {
			entry.sizeBytes, entry.refreshTime = 0, time.Now().Add(minEstimateAge)
			for _, id := range storageIDs[i] {
				entry.sizeBytes += sizes[id].GetSizeBytes()
				entry.refreshTime = entry.refreshTime.Add(time.Duration(sizes[id].GetRegionCount()) * estimateAgePerRegion)
			}
		})
	}
	return nil
}

// listRowStorageIDs returns the key prefixes of the rows of table. partitioned is nil, or its partitions.
func listRowStorageIDs(table *schema.Table, partitioned *Partitioned) (ids []keys.TableID) {
	if partitioned == nil {
		return []keys.TableID{table.ID}
	}
	for _, member := range partitioned.Members {
		ids = append(ids, member.Table.ID)
	}
	return ids
}
