package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func getTimestamp(milliseconds int64) uint64 {
	return uint64(protocol.NewTimestamp(time.UnixMilli(1e12 + milliseconds)))
}

func TestOutageBeforeTwoFailoversEndsAtFirst(t *testing.T) {
	periods := listClockPeriods([]*protocol.ClockLead{
		{WallTimestamp: getTimestamp(5000), Timestamp: getTimestamp(5000), PreviousTimestamp: getTimestamp(1000)},
		{WallTimestamp: getTimestamp(5300), Timestamp: getTimestamp(6000), PreviousTimestamp: getTimestamp(5900)},
	}, getTimestamp(9000))
	wall := getTimestamp(4900)
	require.Equal(t, getTimestamp(5000), findClockPeriod(periods, wall).convertWallTime(wall))
}

// Releases before 0.2.2 leave PreviousTimestamp 0.
func TestGapWithoutPreviousTimestampIsOutageUnlessItCorrectsStep(t *testing.T) {
	wall := getTimestamp(4000)
	convertAfterStepBack := func(next *protocol.ClockLead) uint64 {
		stepBack := &protocol.ClockLead{WallTimestamp: getTimestamp(0), Timestamp: getTimestamp(20_000)}
		periods := listClockPeriods([]*protocol.ClockLead{stepBack, next}, getTimestamp(30_000))
		return findClockPeriod(periods, wall).convertWallTime(wall)
	}
	afterCorrection := &protocol.ClockLead{WallTimestamp: getTimestamp(22_000), Timestamp: getTimestamp(22_000)}
	require.Equal(t, wall, convertAfterStepBack(afterCorrection), "a time that the correction has skipped")
	afterOutage := &protocol.ClockLead{WallTimestamp: getTimestamp(6000), Timestamp: getTimestamp(22_000)}
	require.Equal(t, afterOutage.Timestamp, convertAfterStepBack(afterOutage), "a time in the outage")
}
