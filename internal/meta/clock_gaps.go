package meta

import (
	"context"
	"slices"
	"time"

	"tessel/internal/meta/oracle"
	"tessel/internal/protocol"
)

// Nothing tells a forward jump of all clocks from time in which the cluster was stopped. So the group records
// each range that the oracle skips, and that time makes no row expire.

const (
	// minClockGap is above the time that a change of the leader skips.
	minClockGap = 2 * time.Second
	// maxClockGapCount bounds the record, which is written with each command.
	maxClockGapCount = 16
)

// recordClockGap takes the limit that a steady clock would have replicated, and the higher one that replaces it.
func (s *state) recordClockGap(expectedLimit, limit uint64) {
	start, end := protocol.Timestamp(expectedLimit).Add(-oracle.ReservationWindow), protocol.Timestamp(limit).Add(-oracle.ReservationWindow)
	if s.cluster.TimestampLimit == 0 || end.Sub(start) < minClockGap {
		return
	}
	gaps := append(slices.Clone(s.cluster.ClockGaps), &protocol.ClockGap{StartTs: uint64(start), EndTs: uint64(end)})
	if len(gaps) > maxClockGapCount {
		// A gap that is moved to a later time still follows each row that it has followed.
		gaps[1] = &protocol.ClockGap{StartTs: gaps[1].StartTs - (gaps[0].EndTs - gaps[0].StartTs), EndTs: gaps[1].EndTs}
		gaps = gaps[1:]
	}
	s.cluster.ClockGaps = gaps
}

func (s *timestampService) listClockGaps(ctx context.Context, _ *protocol.MetaAck) (*protocol.ClockGaps, error) {
	now, err := s.getTimestamps(ctx, &protocol.GetTimestampsRequest{Count: 1})
	if err != nil {
		return nil, err
	}
	response := &protocol.ClockGaps{CurrentTs: now.FirstTimestamp}
	s.state.inspect(func() { response.Gaps = s.state.cluster.ClockGaps })
	return response, nil
}
