package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestOutageBeforeTwoFailoversEndsAtFirst(t *testing.T) {
	getTimestamp := func(milliseconds int64) uint64 {
		return uint64(protocol.NewTimestamp(time.UnixMilli(1e12 + milliseconds)))
	}
	periods := listClockPeriods([]*protocol.ClockLead{
		{WallTimestamp: getTimestamp(5000), Timestamp: getTimestamp(5000), PreviousTimestamp: getTimestamp(1000)},
		{WallTimestamp: getTimestamp(5300), Timestamp: getTimestamp(6000), PreviousTimestamp: getTimestamp(5900)},
	}, getTimestamp(9000))
	wall := getTimestamp(4900)
	require.Equal(t, getTimestamp(5000), findClockPeriod(periods, wall).convertWallTime(wall))
}
