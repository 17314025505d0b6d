package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestOracleStartsAboveLimitWithClockSetBack(t *testing.T) {
	now := time.Unix(1e9, 0)
	previousLimit := protocol.NewTimestamp(now.Add(time.Hour))
	oracle := New(previousLimit, now, nil)
	_, _, err := oracle.Allocate(1, now)
	require.ErrorIs(t, err, errReservationExhausted)

	last := previousLimit - 1
	for range 40 {
		oracle.RaiseLimit(oracle.PlanLimit(now))
		first, _, err := oracle.Allocate(10, now)
		require.NoError(t, err)
		require.Greater(t, first, last)
		last, now = first+9, now.Add(ReservationInterval)
	}
	// Locks must go on expiring, and the wall clock must catch up.
	require.InDelta(t, 8.5, last.Sub(previousLimit).Seconds(), 0.5)
}

func TestOracleStaysBelowLimitWhileReservationIsLate(t *testing.T) {
	now := time.Unix(1e9, 0)
	oracle := New(0, now, nil)
	limit := oracle.PlanLimit(now)
	oracle.RaiseLimit(limit)
	const count = 1 << 20
	issuedCount := 0
	for {
		first, _, err := oracle.Allocate(count, now.Add(time.Minute))
		if err != nil {
			break
		}
		require.LessOrEqual(t, first+count, limit)
		issuedCount += count
	}
	require.Greater(t, issuedCount, 20_000_000)
}

func TestReadAtTimeOfTimestampExcludesLaterRequests(t *testing.T) {
	now := time.Unix(1e9, 0)
	oracle := New(0, now, nil)
	oracle.RaiseLimit(oracle.PlanLimit(now))
	var readTS protocol.Timestamp
	for count := uint32(1); count < 2000; count++ {
		first, _, err := oracle.Allocate(count, now.Add(time.Duration(count)*time.Microsecond))
		require.NoError(t, err)
		require.Greater(t, first, readTS)
		last := first + protocol.Timestamp(count) - 1
		readTS = protocol.NewReadTimestamp(last.Time())
		require.GreaterOrEqual(t, readTS, last)
		require.Equal(t, last.Time(), readTS.Time())
	}
}
