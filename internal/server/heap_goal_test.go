package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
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
		goal := heapGoal{role: protocol.NodeRole_NODE_ROLE_GATEWAY, limitBytes: test.limitMiB << 20}
		require.Equal(t, test.expected, goal.chooseGCPercent(test.liveMiB<<20, test.goroutineCount), "%+v", test)
	}
}

func TestHeapGoalOfAMetaNodeGrowsOnlyWithItsRegions(t *testing.T) {
	goal := heapGoal{role: protocol.NodeRole_NODE_ROLE_META, limitBytes: 4 << 30, ballastBytes: 32 << 20}
	for liveMiB, expected := range map[int64]int{40: gcPercent, 300: 900, 1000: gcPercent} {
		require.Equal(t, expected, goal.chooseGCPercent(liveMiB<<20, 5000), "%d MiB", liveMiB)
	}
}
