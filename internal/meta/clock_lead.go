package meta

import (
	"context"
	"slices"
	"time"

	"tessel/internal/protocol"
)

// A new leader starts at the replicated limit, which is ahead of the wall clock, and its clock then runs slowly
// until the two meet. The group records where each such lead began, and so knows the timestamp of any past time.

// slowClockDivisor is the fraction of the elapsed time by which a lead shrinks.
const slowClockDivisor = 8

// convertWallTime returns the reading of the oracle's clock when the wall clock last showed wall.
//
// The last wall clock to pass wall may have skipped it, by a step or without a leader. The result is then the end of that gap,
// or the earlier reading if that is closer to a clock after the gap, which has then corrected a step back.
func (s *state) convertWallTime(wall uint64) uint64 {
	leads := slices.Concat([]*protocol.ClockLead{{}}, s.gc.ClockLeads)
	var afterGap []*protocol.ClockLead
	for index, lead := range slices.Backward(leads) {
		if wall < lead.WallTimestamp {
			continue
		}
		elapsed := wall - lead.WallTimestamp
		reading := max(wall, lead.Timestamp+elapsed-elapsed/slowClockDivisor)
		isCloserThanGap := func(later *protocol.ClockLead) bool {
			remaining := later.WallTimestamp - wall
			return later.Timestamp-remaining+remaining/slowClockDivisor < reading/2+afterGap[0].Timestamp/2
		}
		isReached := index == len(leads)-1 || reading <= leads[index+1].Timestamp
		if isReached && (afterGap == nil || slices.ContainsFunc(afterGap, isCloserThanGap)) {
			return reading
		} else if afterGap == nil {
			afterGap = leads[index+1:]
		}
	}
	return afterGap[0].Timestamp
}

func (s *state) applyClockLead(lead *protocol.ClockLead) {
	leads := append(s.gc.ClockLeads, lead)
	for len(leads) > 1 && leads[1].WallTimestamp < s.gc.SafePoint && leads[1].Timestamp < s.gc.SafePoint {
		leads = leads[1:]
	}
	s.gc.ClockLeads = leads
	s.writer.put(gcRecord, 0, s.gc)
}

// recordClockLead does nothing if the recorded leads explain the oracle's clock.
func (l *leader) recordClockLead() error {
	lead := l.oracle.measureLead(time.Now())
	var expected protocol.Timestamp
	l.state.inspect(func() { expected = protocol.Timestamp(l.state.convertWallTime(lead.WallTimestamp)) })
	if protocol.Timestamp(lead.Timestamp).Sub(expected).Abs() <= time.Millisecond {
		return nil
	}
	_, err := l.propose(l.ctx, &protocol.MetaCommand{Kind: &protocol.MetaCommand_AddClockLead{AddClockLead: lead}})
	return err
}

// convertWallTime leaves a time unchanged that the wall clock has not reached: that clock may have been set back.
func (l *leader) convertWallTime(ctx context.Context, request *protocol.WallTimestamp) (*protocol.WallTimestamp, error) {
	response := &protocol.WallTimestamp{Timestamp: request.Timestamp}
	if request.Timestamp <= l.oracle.measureLead(time.Now()).WallTimestamp {
		l.state.inspect(func() { response.Timestamp = l.state.convertWallTime(request.Timestamp) })
	}
	return response, l.confirmTerm(ctx)
}
