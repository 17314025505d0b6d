package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestCombinedFenceRefusesWhatEitherRefuses(t *testing.T) {
	fences := []*protocol.ReadFence{
		nil, {MinTimestamp: 5}, {MinTimestamp: 5, ExemptTimestamps: []uint64{2, 3}}, {MinTimestamp: 9, ExemptTimestamps: []uint64{3, 4, 7}},
	}
	for _, first := range fences {
		for _, second := range fences {
			for readTS := range protocol.Timestamp(12) {
				require.Equal(t, first.Refuses(readTS) || second.Refuses(readTS), first.Combine(second).Refuses(readTS), "%v, %v, %d", first, second, readTS)
			}
		}
	}
}
