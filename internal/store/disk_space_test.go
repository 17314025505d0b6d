package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestWritesStopAtTheirShareOfTheReserveDespiteLateReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reserveBytes, writeBytes, copyCount = 100 << 20, 512 << 10, 4
		var writeTimes []time.Time
		getFreeBytes := func(sampleTime time.Time) uint64 {
			freeBytes := uint64(reserveBytes)
			for _, writeTime := range writeTimes {
				if !writeTime.After(sampleTime) {
					freeBytes -= copyCount * writeBytes
				}
			}
			return freeBytes
		}
		limiter := diskSpaceLimiter{getDiskSpace: func(nodeID protocol.NodeID) *protocol.DiskSpace {
			if nodeID == 1 {
				return nil
			}
			return &protocol.DiskSpace{FreeBytes: getFreeBytes(time.Now().Add(-diskReportPeriod)), ReserveBytes: reserveBytes}
		}}
		region := &protocol.RegionDescriptor{Replicas: []*protocol.Replica{{NodeId: 1}, {NodeId: 2}}}
		for _, divisor := range []int64{stagingReserveDivisor, prewriteReserveDivisor, collectionReserveDivisor} {
			write := diskWrite{region: region, sizeBytes: writeBytes, reserveDivisor: divisor}
			err := limiter.admit(t.Context(), write, func() {})
			for ; err == nil; err = limiter.admit(t.Context(), write, func() {}) {
				writeTimes = append(writeTimes, time.Now())
				time.Sleep(time.Millisecond)
			}
			require.ErrorIs(t, err, errNoDiskSpace)
			require.InDelta(t, reserveBytes/divisor-freeSpaceToleranceBytes, getFreeBytes(time.Now()), copyCount*writeBytes)
		}
	})
}
