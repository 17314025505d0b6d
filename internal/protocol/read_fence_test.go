package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func TestCombinedFenceRefusesWhatEitherRefuses(t *testing.T) {
	fences := []*protocol.ReadFence{
		nil, {MinTimestamp: 5}, {MinTimestamp: 5, ExemptTimestamps: []uint64{2, 3}}, {MinTimestamp: 9, ExemptTimestamps: []uint64{3, 4, 7}},
		{Indexes: []*protocol.IndexFence{{IndexId: 101, MinTimestamp: 10}}}, {MinTimestamp: 3, Indexes: []*protocol.IndexFence{{IndexId: 102, MinTimestamp: 7}}},
	}
	for _, first := range fences {
		for _, second := range fences {
			for readTS := range protocol.Timestamp(12) {
				for _, span := range []keys.Span{keys.TableSpan(100), keys.TableSpan(101), keys.TableSpan(102)} {
					isRefused := first.Refuses(readTS, span) || second.Refuses(readTS, span)
					require.Equal(t, isRefused, first.Combine(second).Refuses(readTS, span), "%v, %v, %d, %v", first, second, readTS, span)
				}
			}
		}
	}
}
