package placement

import (
	"slices"
	"time"
)

// The move of a region to another triple takes about 240 packets and a tenth of a second from a small machine that leads it, however
// small the region is. The limits of operators would let such moves follow each other without a pause, which saturates a busy machine
// and keeps it saturated. So it takes part in one optional move at a time, and pauses after each.

const (
	// The moves that balance counts and sizes are paced at a machine with at most maxPacedIdleCores. Shedding always is.
	maxPacedIdleCores = 0.5
	// longMovePause is for the moves of cold regions at a saturated machine, which repay their cost only after a minute.
	shortMovePause, longMovePause = time.Second, 4 * time.Second
)

// movePace separates the optional moves of one machine.
type movePace struct {
	// region is that of the last move, or nil.
	region   *region
	pauseEnd time.Time
	isHot    bool
}

// isPausing reports whether the next move must wait. That of a hot region waits for no cold one, which a saturated machine may never complete.
func (p movePace) isPausing(isHot bool, now time.Time) bool {
	return (p.isHot || !isHot) && (p.region != nil && p.region.operator != nil || now.Before(p.pauseEnd))
}

func (c *copyset) isPausingMoves(isHot bool, now time.Time) bool {
	return slices.ContainsFunc(c.stores, func(member *store) bool { return member.machine.pace.isPausing(isHot, now) })
}

// tryStartColdMove is tryStart for the move of one region that relieves no machine of load.
func (s *Scheduler) tryStartColdMove(operator *Operator, now time.Time) (isStarted bool) {
	target := operator.Targets[0]
	busyStores := slices.DeleteFunc(slices.Concat(target.region.stores, target.stores), func(member *store) bool {
		return !s.usesTriples || (1-member.machine.busyShare)*float64(member.machine.capacity) > maxPacedIdleCores
	})
	if slices.ContainsFunc(busyStores, func(member *store) bool { return member.machine.pace.isPausing(false, now) }) || !s.tryStart(operator) {
		return false
	}
	for _, member := range busyStores {
		pause := shortMovePause
		if member.machine.isSaturated {
			pause = longMovePause
		}
		member.machine.pace = movePace{region: target.region, pauseEnd: now.Add(pause)}
	}
	return true
}
