package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

func TestSplitIsRememberedWithItsKeyInEitherReportOrder(t *testing.T) {
	createStatus := func(id, epoch uint64, start, end string) *protocol.RegionStatus {
		descriptor := newFirstDescriptor([]protocol.NodeID{1})
		descriptor.RegionId, descriptor.Epoch, descriptor.StartKey, descriptor.EndKey = id, epoch, []byte(start), []byte(end)
		return &protocol.RegionStatus{Route: &protocol.RegionRoute{Region: descriptor}}
	}
	parent, child := createStatus(2, 3, "a", "m"), createStatus(3, 3, "m", string(keys.Max))
	for name, reports := range map[string][]*protocol.RegionStatus{"parent first": {parent, child}, "child first": {child, parent}} {
		t.Run(name, func(t *testing.T) {
			s := newTestState()
			for _, status := range append([]*protocol.RegionStatus{createStatus(2, 2, "a", string(keys.Max))}, reports...) {
				s.applyRegionUpdates(&protocol.UpdateRegionsCommand{Regions: []*protocol.RegionStatus{status}})
			}
			var splitKeys []string
			for _, change := range s.recentChanges {
				splitKeys = append(splitKeys, string(change.Key))
			}
			require.Equal(t, []string{"a", "m"}, splitKeys)
			require.EqualValues(t, 2, s.cluster.ChangeCounts.SplitCount)
		})
	}
}
