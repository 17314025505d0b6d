package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
)

// A new leader starts at the replicated limit, which is ahead of the wall clock, and its clock then runs slowly
// until the two meet. The same follows a step back of the wall clock. The group records the start and the end of
// each period without a step or an outage, and so knows which times the wall clock has shown, and their timestamps.

// slowClockDivisor is the fraction of the elapsed time by which a lead shrinks.
const slowClockDivisor = 8

// maxApplyDelay is the assumed bound on the error of state.leaderClock. With the margin of isReached, a step forward
// of up to 2 s at a change of the leader counts as an outage: each time that it skips is within 1 s of the step.
const maxApplyDelay = 2*time.Second - reservationInterval

// extrapolateLead returns the oracle's clock at wall, which is at least lead.WallTimestamp, if no step has followed lead.
func extrapolateLead(lead *protocol.ClockLead, wall uint64) uint64 {
	elapsed := wall - lead.WallTimestamp
	return max(wall, lead.Timestamp+elapsed-elapsed/slowClockDivisor)
}

// computeWallTime is the inverse of extrapolateLead. A timestamp before lead means the start of lead.
func computeWallTime(lead *protocol.ClockLead, timestamp uint64) uint64 {
	elapsed := max(timestamp, lead.Timestamp) - lead.Timestamp
	return min(lead.Timestamp+elapsed, lead.WallTimestamp+elapsed+elapsed/(slowClockDivisor-1))
}

// clockPeriod covers the wall times from start.WallTimestamp to endWall. maxTimestamp starts the next period.
type clockPeriod struct {
	start                 *protocol.ClockLead
	endWall, maxTimestamp uint64
}

// listClockPeriods returns the periods in the order of leads. The last one ends at currentWall.
func listClockPeriods(leads []*protocol.ClockLead, currentWall uint64) (periods []clockPeriod) {
	start := &protocol.ClockLead{}
	for _, next := range leads {
		endWall := computeWallTime(start, cmp.Or(next.PreviousTimestamp, next.Timestamp))
		// Releases before 0.2.2 do not tell an outage from a step forward. A gap that leaves a lead of its own size has corrected no step back.
		isOldOutage := next.PreviousTimestamp == 0 && next.WallTimestamp-endWall <= next.Timestamp-next.WallTimestamp
		if isReached(next.WallTimestamp, endWall) || isOldOutage {
			endWall = max(endWall, next.WallTimestamp)
		}
		periods, start = append(periods, clockPeriod{start: start, endWall: endWall, maxTimestamp: next.Timestamp}), next
	}
	return append(periods, clockPeriod{start: start, endWall: currentWall, maxTimestamp: uint64(protocol.MaxTimestamp)})
}

// isReached reports whether a clock that shows current has reached wall, to the precision of its measurements.
func isReached(wall, current uint64) bool {
	return wall <= uint64(protocol.Timestamp(current).Add(reservationInterval))
}

func addReservationWindow(timestamp uint64) uint64 {
	return uint64(protocol.Timestamp(timestamp).Add(reservationWindow))
}

func (p clockPeriod) convertWallTime(wall uint64) uint64 {
	return min(extrapolateLead(p.start, max(wall, p.start.WallTimestamp)), p.maxTimestamp)
}

// findClockPeriod returns the last period that has shown wall, or otherwise the best substitute.
func findClockPeriod(periods []clockPeriod, wall uint64) clockPeriod {
	for _, matches := range []func(index int, period clockPeriod) bool{
		func(_ int, period clockPeriod) bool {
			return period.start.WallTimestamp <= wall && wall <= period.endWall
		},
		// A period can outlast its last measurement, and begin before its first one.
		func(_ int, period clockPeriod) bool {
			return period.endWall < wall && wall <= addReservationWindow(period.endWall)
		},
		func(index int, period clockPeriod) bool {
			start, previousStart := period.start.WallTimestamp, periods[max(index-1, 0)].start.WallTimestamp
			precedesPrevious := wall < previousStart && previousStart <= start
			return wall < start && start <= addReservationWindow(wall) && !precedesPrevious
		},
		// A time that a step or an outage has skipped means the end of that gap.
		func(index int, period clockPeriod) bool {
			return index > 0 && periods[index-1].endWall < wall && wall < period.start.WallTimestamp
		},
	} {
		for index, period := range slices.Backward(periods) {
			if matches(index, period) {
				return period
			}
		}
	}
	// wall is in the future, and so is its timestamp.
	return periods[len(periods)-1]
}

func (s *state) applyClockLead(lead *protocol.ClockLead) {
	leads := append(s.gc.ClockLeads, lead)
	for len(leads) > 1 && leads[1].WallTimestamp < s.gc.SafePoint && leads[1].Timestamp < s.gc.SafePoint {
		leads = leads[1:]
	}
	s.gc.ClockLeads = leads
	s.writer.put(gcRecord, 0, s.gc)
	s.leaderClock = clockEstimate{}
	s.observeLeaderClock()
}

func (s *state) getLastClockLead() *protocol.ClockLead {
	if count := len(s.gc.ClockLeads); count > 0 {
		return s.gc.ClockLeads[count-1]
	}
	return &protocol.ClockLead{}
}

// clockEstimate continues the wall clock of the last period by this node's monotonic clock, which tells an outage
// from a step forward. It is a lower bound: a node applies a reservation late, above all after a restart.
type clockEstimate struct {
	wall            protocol.Timestamp
	observationTime time.Time
}

func (e clockEstimate) readWallClock(now time.Time) protocol.Timestamp {
	if e.wall == 0 {
		return 0
	}
	return e.wall.AddPrecisely(max(now.Sub(e.observationTime), 0))
}

// observeLeaderClock raises s.leaderClock to the wall time of the last reservation.
func (s *state) observeLeaderClock() {
	now, wall := time.Now(), protocol.Timestamp(computeWallTime(s.getLastClockLead(), s.getReservationTimestamp()))
	s.leaderClock = clockEstimate{wall: max(wall, s.leaderClock.readWallClock(now)), observationTime: now}
}

// getReservationTimestamp returns the oracle's clock at the last reservation.
func (s *state) getReservationTimestamp() uint64 {
	return uint64(protocol.Timestamp(s.cluster.TimestampLimit).Add(-reservationWindow))
}

// estimatePeriodEnd returns the oracle's clock at the end of the last period, given a later reading of the wall clock. The state is locked.
func (l *leader) estimatePeriodEnd(wall uint64, now time.Time) uint64 {
	last := l.state.getLastClockLead()
	ownWall := uint64(l.ownClock.readWallClock(now))
	estimatedWall := max(uint64(l.state.leaderClock.readWallClock(now)), ownWall, last.WallTimestamp)
	// A period outlasts its last reservation: until a step, or until its leader fails, at any time that the reservation covers.
	end := max(
		l.state.getReservationTimestamp(), uint64(l.inheritedLimit.Add(-reserveHeadroom)),
		min(extrapolateLead(last, estimatedWall), uint64(protocol.Timestamp(l.state.cluster.TimestampLimit).Add(-reserveHeadroom))),
	)
	if ownWall > 0 {
		// A step can have occurred at any time since this leader's last measurement, however long its reservation took.
		end = max(end, extrapolateLead(last, max(ownWall, last.WallTimestamp)))
	} else {
		estimatedWall = uint64(protocol.Timestamp(estimatedWall).Add(maxApplyDelay))
	}
	if isReached(wall, estimatedWall) {
		// There was no step forward, so the clock has shown each time of an outage.
		end = max(end, extrapolateLead(last, max(wall, last.WallTimestamp)))
	}
	return end
}

// startsClockPeriod reports whether lead is outside the last recorded period. The state is locked.
func (s *state) startsClockPeriod(lead *protocol.ClockLead) bool {
	last := s.getLastClockLead()
	// While the oracle is ahead, a step forward or an outage changes its lead. Otherwise they only take it past the limit.
	isPastLimit := lead.Timestamp > s.cluster.TimestampLimit && lead.Timestamp == lead.WallTimestamp
	return isPastLimit || lead.WallTimestamp < last.WallTimestamp ||
		protocol.Timestamp(lead.Timestamp).Sub(protocol.Timestamp(extrapolateLead(last, lead.WallTimestamp))).Abs() > time.Millisecond
}

// detectClockPeriod measures the clock, and reports whether the result starts a period. The state is locked.
func (l *leader) detectClockPeriod(now time.Time) (lead *protocol.ClockLead, isStart bool) {
	lead = l.oracle.measureLead(now)
	lead.PreviousTimestamp = l.estimatePeriodEnd(lead.WallTimestamp, now)
	return lead, l.state.startsClockPeriod(lead)
}

// recordClockLead starts a task in group, which records a period if the clock has left the last one. It must precede the proposal of the next limit.
func (l *leader) recordClockLead(group *errgroup.Group, now time.Time) {
	var lead *protocol.ClockLead
	var isStart bool
	l.state.inspect(func() { lead, isStart = l.detectClockPeriod(now) })
	group.Go(func() (err error) {
		if isStart {
			_, err = l.propose(l.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_AddClockLead{AddClockLead: lead}})
		}
		// ownClock must continue the last recorded period, so it follows a step only once that is recorded.
		if err == nil {
			l.state.inspect(func() { l.ownClock = clockEstimate{wall: protocol.Timestamp(lead.WallTimestamp), observationTime: now} })
		}
		return err
	})
}

// convertWallTime returns the timestamp of the moment at which the wall clock last showed request.Timestamp.
func (l *leader) convertWallTime(ctx context.Context, request *protocol.WallTimestamp) (*protocol.WallTimestamp, error) {
	var periods []clockPeriod
	l.state.inspect(func() {
		leads := slices.Clip(l.state.gc.ClockLeads)
		current, isStart := l.detectClockPeriod(time.Now())
		if isStart {
			leads = append(leads, current)
		}
		periods = listClockPeriods(leads, current.WallTimestamp)
	})
	reading := protocol.Timestamp(findClockPeriod(periods, request.Timestamp).convertWallTime(request.Timestamp))
	return &protocol.WallTimestamp{Timestamp: uint64(l.oracle.correctReading(reading, time.Now()))}, l.confirmTerm(ctx)
}
