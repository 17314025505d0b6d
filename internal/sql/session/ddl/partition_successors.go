package ddl

import (
	"context"
	"math/rand/v2"
	"time"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/tablepartition"
	"tessel/internal/timeutil"
)

// When a partition's time begins, it gets all writes at once. So it takes the regions of its predecessor shortly before, when that has
// nearly its final ones: between one and two lead times earlier. A lead time is a quarter of the predecessor's range, up to maxLeadTime.
const maxLeadTime = 5 * time.Minute

// maxHoldTime bounds the time for which the regions of a partition with a long or open range stay unmerged.
const maxHoldTime = 30 * 24 * time.Hour

// prepareSuccessors calls catalog.CopyRegions for each partition by time that is about to begin, until ctx ends.
func (m *PartitionMaintainer) prepareSuccessors(ctx context.Context) {
	// The gateway with the highest leadFactor does the work, and the others find it done.
	leadFactor := 1 + rand.Float64()
	var preparedIDs map[keys.TableID]bool
	for timeutil.Sleep(ctx, maintenanceInterval) {
		snapshot, err := m.Builder.Catalog.GetCurrentSnapshot(ctx)
		if err != nil {
			continue
		}
		previous := preparedIDs
		preparedIDs = map[keys.TableID]bool{}
		for _, table := range snapshot.ListPartitioned() {
			index, holdTime := findDueSuccessor(table, m.getTime(), leadFactor)
			if index == tablepartition.NotFound {
				continue
			}
			id := table.Members[index].Table.ID
			preparedIDs[id] = previous[id] || m.prepareSuccessor(ctx, table, index, holdTime)
		}
	}
}

func (m *PartitionMaintainer) prepareSuccessor(ctx context.Context, table *catalog.Partitioned, index int, holdTime time.Duration) (isDone bool) {
	copyCtx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	err := m.Builder.Catalog.CopyRegions(copyCtx, table, index, holdTime)
	if err != nil && ctx.Err() == nil {
		m.Logger.Warn("cannot split a partition like its predecessor", "table", table.Partitions[index].FormatName(), "error", err)
	}
	return err == nil
}

// findDueSuccessor returns the member that starts within leadFactor lead times of now, or NotFound. holdTime ends in the middle of its
// range, so that regions which have stayed small merge before the next copy.
func findDueSuccessor(table *catalog.Partitioned, now int64, leadFactor float64) (index int, holdTime time.Duration) {
	if !table.HasTimeKey() {
		return tablepartition.NotFound, 0
	} else if index = table.FindNext(now); index == tablepartition.NotFound {
		return index, 0
	}
	subtract := func(a, b int64) time.Duration {
		return time.Duration(min(float64(a)-float64(b), float64(maxHoldTime.Microseconds()))) * time.Microsecond
	}
	previousLow, _ := table.GetTimes(index - 1)
	low, high := table.GetTimes(index)
	if leadTime := min(subtract(low, previousLow)/4, maxLeadTime); subtract(low, now).Seconds() > leadFactor*leadTime.Seconds() {
		return tablepartition.NotFound, 0
	}
	return index, subtract(low, now) + subtract(high, low)/2
}
