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

// extrapolateLead returns the oracle's clock at wall, which is at least lead.WallTimestamp, if no step has followed lead.
func extrapolateLead(lead *protocol.ClockLead, wall uint64) uint64 {
	elapsed := wall - lead.WallTimestamp
	return max(wall, lead.Timestamp+elapsed-elapsed/slowClockDivisor)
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
		end := max(cmp.Or(next.PreviousTimestamp, next.Timestamp), start.Timestamp)
		elapsed := end - start.Timestamp
		endWall := min(end, start.WallTimestamp+elapsed+elapsed/(slowClockDivisor-1))
		// The reservation has covered a gap of this length.
		if next.WallTimestamp <= addReservationWindow(endWall) {
			endWall = max(endWall, next.WallTimestamp)
		}
		periods, start = append(periods, clockPeriod{start: start, endWall: endWall, maxTimestamp: next.Timestamp}), next
	}
	return append(periods, clockPeriod{start: start, endWall: currentWall, maxTimestamp: uint64(protocol.MaxTimestamp)})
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
		func(_ int, period clockPeriod) bool {
			return wall < period.start.WallTimestamp && period.start.WallTimestamp <= addReservationWindow(wall)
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
}

// startsClockPeriod sets lead.PreviousTimestamp, and reports whether lead is outside the last recorded period. The state is locked.
func (s *state) startsClockPeriod(lead *protocol.ClockLead) bool {
	lead.PreviousTimestamp = uint64(protocol.Timestamp(s.cluster.TimestampLimit).Add(-reservationWindow))
	last := &protocol.ClockLead{}
	if count := len(s.gc.ClockLeads); count > 0 {
		last = s.gc.ClockLeads[count-1]
	}
	// Only a step forward or an outage takes the clock past the limit.
	return lead.Timestamp > s.cluster.TimestampLimit || lead.WallTimestamp < last.WallTimestamp ||
		protocol.Timestamp(lead.Timestamp).Sub(protocol.Timestamp(extrapolateLead(last, lead.WallTimestamp))).Abs() > time.Millisecond
}

// recordClockLead starts a task in group if the clock has left the last period. It must precede the proposal of the next limit.
func (l *leader) recordClockLead(group *errgroup.Group, now time.Time) {
	lead, isStart := l.oracle.measureLead(now), false
	if l.state.inspect(func() { isStart = l.state.startsClockPeriod(lead) }); isStart {
		group.Go(func() error {
			_, err := l.propose(l.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_AddClockLead{AddClockLead: lead}})
			return err
		})
	}
}

// convertWallTime returns the reading of the oracle's clock when the wall clock last showed request.Timestamp.
func (l *leader) convertWallTime(ctx context.Context, request *protocol.WallTimestamp) (*protocol.WallTimestamp, error) {
	var periods []clockPeriod
	l.state.inspect(func() {
		current, leads := l.oracle.measureLead(time.Now()), slices.Clip(l.state.gc.ClockLeads)
		if l.state.startsClockPeriod(current) {
			leads = append(leads, current)
		}
		periods = listClockPeriods(leads, current.WallTimestamp)
	})
	return &protocol.WallTimestamp{Timestamp: findClockPeriod(periods, request.Timestamp).convertWallTime(request.Timestamp)}, l.confirmTerm(ctx)
}
