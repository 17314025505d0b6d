package catalog

import (
	"math"

	"tessel/internal/admission"
	"tessel/internal/sql/statistics"
)

// statisticsCachesPerPool is the ratio of the gateway's memory pool to the limit of its decoded statistics.
const statisticsCachesPerPool = 8

func getStatisticsLimit(pool *admission.MemoryPool) int64 {
	if pool == nil {
		return math.MaxInt64
	}
	return pool.GetLimit() / statisticsCachesPerPool
}

// setStatistics replaces those of entry. It requires mu, and evicts those of other tables to stay within the limit and the pool.
func (c *estimateCache) setStatistics(entry *estimateEntry, stored storedStatistics) {
	c.releaseStatistics(entry)
	if entry.stored, entry.isEvicted = stored, false; stored.Table == nil {
		return
	}
	entry.statisticsBytes = stored.Table.MeasureMemory()
	for isRefused := c.memory.Add(entry.statisticsBytes) != nil; isRefused || c.memory.GetUsed() > getStatisticsLimit(c.memory.Pool); isRefused = c.memory.Settle() != nil {
		var oldest *estimateEntry
		for _, other := range c.entries {
			if other.statisticsBytes > 0 && (oldest == nil || other.lastUse < oldest.lastUse) {
				oldest = other
			}
		}
		if oldest == nil {
			return
		}
		c.releaseStatistics(oldest)
	}
}

// releaseStatistics keeps of the statistics of entry only what the row count and the refresh need. It requires mu.
func (c *estimateCache) releaseStatistics(entry *estimateEntry) {
	if entry.statisticsBytes > 0 {
		_ = c.memory.Add(-entry.statisticsBytes) // Only growth fails.
		entry.stored.Table, entry.statisticsBytes, entry.isEvicted = &statistics.Table{RowCount: entry.stored.Table.RowCount}, 0, true
	}
}
