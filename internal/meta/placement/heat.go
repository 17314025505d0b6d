package placement

import (
	"maps"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// loadReportLifetime lets a region stay hot across one lost or late report.
const loadReportLifetime = 5 * protocol.LoadReportInterval / 2

// heat is the load of a region that stores report as busy. It is not replicated: a new meta leader learns it again.
type heat struct {
	reports map[protocol.NodeID]loadReport
	// leaderLoad and followerLoad are what the region costs its leader and each other replica, in
	// the units of protocol.RegionLoad.
	leaderLoad, followerLoad int
	splitKeys                []keys.Key
	// endKey is that of protocol.RegionLoad.
	endKey keys.Key
	// isCurrent tells whether a report covers the present key range. Others still count toward the load of the stores.
	isCurrent bool
	// isPlaced is set once the region was moved because of its load. Balancing by count then leaves it alone.
	isPlaced bool
}

type loadReport struct {
	*protocol.RegionLoad
	time time.Time
}

// RecordLoad takes the reports of stores.
func (s *Scheduler) RecordLoad(request *protocol.ReportLoadRequest, now time.Time) {
	for _, load := range request.Regions {
		reported, storeID := s.regions[protocol.RegionID(load.RegionId)], protocol.NodeID(load.NodeId)
		if reported == nil || protocol.Epoch(load.Epoch) < reported.spanEpoch {
			continue
		}
		if s.hotRegions[reported] == nil {
			s.hotRegions[reported] = &heat{reports: map[protocol.NodeID]loadReport{}}
		}
		reports := s.hotRegions[reported].reports
		if last, ok := reports[storeID]; ok && protocol.Epoch(last.Epoch) >= reported.spanEpoch {
			// The mean has less noise than one interval's samples.
			load.WriteLoad, load.ReadLoad = (load.WriteLoad+last.WriteLoad)/2, (load.ReadLoad+last.ReadLoad)/2
		}
		reports[storeID], s.getStore(storeID).loadReportTime = loadReport{load, now}, now
	}
}

func (s *Scheduler) isHot(region *region) bool { return s.hotRegions[region] != nil }

// isPlacedByLoad reports whether balancing by count must leave the region alone. The last region of a hot range is new
// after each split, and has no report yet.
func (s *Scheduler) isPlacedByLoad(region *region, now time.Time) bool {
	if !s.usesTriples {
		return s.isHot(region) && s.hotRegions[region].isPlaced
	}
	return s.isHot(region) || region.shedBy != nil && region.shedBy.hasShed ||
		region.leader != nil && region.leader.machine.load >= minOverload && now.Sub(region.spanChangeTime) < loadReportLifetime
}

// updateHeat combines the current reports of each region, and forgets the regions that have none. The report of a region that
// has split stands for all parts, until the store reports those.
func (s *Scheduler) updateHeat(now time.Time) {
	for hot, heat := range s.hotRegions {
		if hot.operator == nil || hot.operator.SplitKeys != nil {
			maps.DeleteFunc(heat.reports, func(storeID protocol.NodeID, report loadReport) bool {
				isReplaced := protocol.Epoch(report.Epoch) < hot.spanEpoch && s.getStore(storeID).loadReportTime.After(report.time)
				return isReplaced || now.Sub(report.time) > loadReportLifetime
			})
		}
		if len(heat.reports) == 0 || !s.isCurrent(hot) {
			delete(s.hotRegions, hot)
			s.scheduleCheck(hot, now)
			continue
		}
		heat.combineReports(hot.spanEpoch)
	}
}

// combineReports uses maximums where a former leader's report would make a sum count twice.
func (h *heat) combineReports(spanEpoch protocol.Epoch) {
	var writeLoad int
	var busiest loadReport
	readLoads := make([]int, ReplicaCount)
	for _, report := range h.reports {
		writeLoad, readLoads = max(writeLoad, int(report.WriteLoad)), append(readLoads, int(report.ReadLoad))
		if report.WriteLoad+report.ReadLoad > busiest.GetWriteLoad()+busiest.GetReadLoad() {
			busiest = report
		}
	}
	// The replica with the most reads is taken for the leader.
	slices.Sort(readLoads)
	h.leaderLoad, h.followerLoad = 2*writeLoad+readLoads[len(readLoads)-1], writeLoad+readLoads[len(readLoads)-ReplicaCount]
	h.splitKeys, h.endKey, h.isCurrent = busiest.GetSplitKeys(), busiest.GetEndKey(), protocol.Epoch(busiest.GetEpoch()) >= spanEpoch
}

// addTo adds sign times the region's load, if it were placed on stores and leader, to loads.
func (h *heat) addTo(loads map[*machine]int, sign int, stores []*store, leader *store) {
	for _, store := range stores {
		loads[store.machine] += sign * h.getLoad(store == leader)
	}
}

func (h *heat) getLoad(isLeader bool) int {
	if isLeader {
		return h.leaderLoad
	}
	return h.followerLoad
}
