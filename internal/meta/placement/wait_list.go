package placement

import (
	"slices"
	"time"
)

// regionWait is the state of a region in Scheduler.waiting.
type regionWait struct {
	// limits is that of the operator that could not start.
	limits []limit
	// claimedMachines count the region in their urgentRepairCount.
	claimedMachines []*machine
}

// startOrWait starts the operator, or has its first region checked again once it could start.
func (s *Scheduler) startOrWait(operator *Operator) {
	reached, isLimited := operator.findReachedLimit()
	if !isLimited {
		s.started = append(s.started, s.reserve(operator))
	} else if region := operator.Targets[0].region; region.wait == nil {
		region.wait = &regionWait{limits: operator.limits}
		for _, used := range operator.limits {
			if used.kind == urgentRepairLimit {
				used.store.machine.urgentRepairCount++
				region.wait.claimedMachines = append(region.wait.claimedMachines, used.store.machine)
			}
		}
		s.waiting[reached] = append(s.waiting[reached], region)
	}
}

func (s *Scheduler) checkWaitingRegions(now time.Time) {
	for awaited := range s.waiting {
		for len(s.waiting[awaited]) > 0 && !awaited.isReached() && s.runningCount < maxRunningCount {
			region := s.waiting[awaited][0]
			s.waiting[awaited] = s.waiting[awaited][1:]
			// The budgets of a region's machines are seldom positive together, and a new plan for each attempt would occupy the scheduler.
			if index := slices.IndexFunc(region.wait.limits, limit.lacksRepairBudget); index >= 0 {
				next := region.wait.limits[index]
				s.waiting[next] = append(s.waiting[next], region)
				continue
			}
			for _, claimed := range region.wait.claimedMachines {
				claimed.urgentRepairCount--
			}
			if region.wait = nil; s.isCurrent(region) {
				s.checkRegion(region, now)
			}
		}
		if len(s.waiting[awaited]) == 0 {
			delete(s.waiting, awaited)
		}
	}
}
