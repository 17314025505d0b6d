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
	// startTime is when the first report for the current key range arrived.
	startTime time.Time
	// age is how long after startTime the last report arrived.
	age time.Duration
	// leaderLoad and followerLoad are what the region costs its leader and each other replica, in
	// the units of protocol.RegionLoad.
	leaderLoad, followerLoad int
	splitKey                 keys.Key
	// isPlaced is set once the region was moved because of its load. Balancing by count then leaves it alone.
	isPlaced bool
}

type loadReport struct {
	*protocol.RegionLoad
	time time.Time
}

// RecordLoad takes the report of a store.
func (s *Scheduler) RecordLoad(request *protocol.ReportLoadRequest, now time.Time) {
	for _, load := range request.Regions {
		reported := s.regions[protocol.RegionID(load.RegionId)]
		if reported == nil || uint64(reported.Region.Epoch) != load.Epoch || now.Sub(reported.spanChangeTime) < protocol.LoadReportInterval {
			continue // The report may include keys that the region has lost.
		}
		if s.hotRegions[reported] == nil {
			s.hotRegions[reported] = &heat{reports: map[protocol.NodeID]loadReport{}, startTime: now}
		}
		heat := s.hotRegions[reported]
		heat.reports[protocol.NodeID(request.NodeId)], heat.age = loadReport{load, now}, now.Sub(heat.startTime)
	}
}

func (s *Scheduler) isHot(region *region) bool { return s.hotRegions[region] != nil }

func (s *Scheduler) isPlacedByLoad(region *region) bool {
	return s.isHot(region) && s.hotRegions[region].isPlaced
}

// updateHeat combines the current reports of each region, and forgets the regions that have none.
func (s *Scheduler) updateHeat(now time.Time) {
	for hot, heat := range s.hotRegions {
		maps.DeleteFunc(heat.reports, func(_ protocol.NodeID, report loadReport) bool { return now.Sub(report.time) > loadReportLifetime })
		if len(heat.reports) == 0 || !s.isCurrent(hot) {
			delete(s.hotRegions, hot)
			s.scheduleCheck(hot, now)
			continue
		}
		heat.combineReports()
	}
}

// combineReports uses maximums where a former leader's report would make a sum count twice.
func (h *heat) combineReports() {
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
	h.splitKey = busiest.GetSplitKey()
}

// addTo adds sign times the region's load, if it were placed on stores and leader, to loads.
func (h *heat) addTo(loads map[*store]int, sign int, stores []*store, leader *store) {
	for _, store := range stores {
		loads[store] += sign * h.getLoad(store == leader)
	}
}

func (h *heat) getLoad(isLeader bool) int {
	if isLeader {
		return h.leaderLoad
	}
	return h.followerLoad
}
