package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGoalGrowsOnlyWithConnectionsAndMemory(t *testing.T) {
	for _, test := range []struct {
		limitMiB, liveMiB        int64
		goroutineCount, expected int
	}{
		{limitMiB: 16 << 10, liveMiB: 1050, goroutineCount: 500, expected: gcPercent},
		{limitMiB: 16 << 10, liveMiB: 1400, goroutineCount: 6000, expected: 700},
		{limitMiB: 64 << 10, liveMiB: 1400, goroutineCount: 12_000, expected: 800},
		{limitMiB: 16 << 10, liveMiB: 4000, goroutineCount: 6000, expected: gcPercent},
		{limitMiB: 1 << 10, liveMiB: 80, goroutineCount: 150, expected: gcPercent},
		{limitMiB: 1 << 10, liveMiB: 200, goroutineCount: 3000, expected: gcPercent},
	} {
		require.Equal(t, test.expected, chooseGCPercent(test.limitMiB<<20, test.liveMiB<<20, test.goroutineCount), "%+v", test)
	}
}
