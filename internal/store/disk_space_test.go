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

func TestAllowanceBelowTheLimitIsRenewedOnlyByFreedSpaceOrIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeBytes, restBytes = 1 << 10, (remainderDivisor - 1) << 10
		freeBytes := uint64(minAllowanceFreeBytes + 64<<20)
		limiter := diskSpaceLimiter{getDiskSpace: func(protocol.NodeID) *protocol.DiskSpace {
			return &protocol.DiskSpace{FreeBytes: freeBytes, ReserveBytes: 2 << 30}
		}}
		spendAll := func(reserveDivisor int64) (spentBytes int) {
			region := &protocol.RegionDescriptor{Replicas: []*protocol.Replica{{NodeId: 1}}}
			for limiter.spendAllowance(diskWrite{region: region, sizeBytes: writeBytes, reserveDivisor: reserveDivisor}) {
				spentBytes += writeBytes
			}
			return spentBytes
		}
		require.Equal(t, 1<<20-restBytes, spendAll(prewriteReserveDivisor))
		require.Equal(t, 2<<20-restBytes, spendAll(collectionReserveDivisor))
		for range 5 {
			time.Sleep(allowanceIdleTimeout / 2)
			require.Zero(t, spendAll(prewriteReserveDivisor))
		}
		freeBytes++
		require.Equal(t, 1<<20-restBytes, spendAll(prewriteReserveDivisor))
		time.Sleep(allowanceIdleTimeout)
		require.Equal(t, 1<<20-restBytes, spendAll(prewriteReserveDivisor))

		freeBytes = minAllowanceFreeBytes
		time.Sleep(allowanceIdleTimeout)
		require.Zero(t, spendAll(prewriteReserveDivisor))
	})
}
