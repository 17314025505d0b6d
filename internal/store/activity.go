package store

import (
	"cmp"
	"slices"
	"time"

	"tessel/internal/protocol"
)

const (
	// A sample has the load of a store's share of clusterSampledRegionCount regions, within these bounds.
	clusterSampledRegionCount                    = 1 << 16
	minSampledRegionCount, maxSampledRegionCount = 16, 2048
	sampledHolderCount                           = 8
)

// publishLoads keeps the loads of the busiest of sorted for SampleActivity.
func (s *Store) publishLoads(sorted []*regionLoad, getRate func(load int) uint64) {
	share := clusterSampledRegionCount / max(s.meta.GetStoreCount(), 1)
	loads := &protocol.StoreActivity{}
	for _, load := range sorted[:min(len(sorted), max(share, minSampledRegionCount), maxSampledRegionCount)] {
		loads.RegionIds = append(loads.RegionIds, load.region.RegionId)
		loads.WriteLoads = append(loads.WriteLoads, uint32(getRate(load.writeLoad)))
		loads.ReadLoads = append(loads.ReadLoads, uint32(getRate(load.readLoad)))
	}
	for _, load := range sorted {
		loads.TotalLoad += getRate(load.getTotal())
	}
	s.loads.published.Store(loads)
}

// SampleActivity returns what monitoring shows of the store. It costs nothing for an idle region.
func (s *Store) SampleActivity() *protocol.StoreActivity {
	loads := s.loads.published.Load()
	activity := &protocol.StoreActivity{
		RegionIds: loads.GetRegionIds(), WriteLoads: loads.GetWriteLoads(), ReadLoads: loads.GetReadLoads(), TotalLoad: loads.GetTotalLoad(),
		FollowerLags: s.host.SampleFollowerLags(),
	}
	activity.OldestLocks, activity.LockCount = s.rows.SampleLocks(sampledHolderCount, s.isLeader)
	oldestRowLocks, rowLockCount := s.concurrency.RowLocks.Sample(sampledHolderCount)
	activity.OldestLocks, activity.LockCount = append(activity.OldestLocks, oldestRowLocks...), activity.LockCount+rowLockCount
	slices.SortFunc(activity.OldestLocks, func(a, b *protocol.HeldLocks) int { return cmp.Compare(a.StartTs, b.StartTs) })
	for _, held := range activity.OldestLocks {
		held.AgeSeconds = max(time.Since(protocol.Timestamp(held.StartTs).Time()), 0).Seconds()
	}
	return activity
}
