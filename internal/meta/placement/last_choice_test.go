package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestUnreachableStoreOfASmallClusterIsTheLastReceiver(t *testing.T) {
	m := newModel(t, 5, 1)
	m.addTable(100, 30, largeSize, []protocol.NodeID{1, 2, 3})
	m.PauseBalancing()
	m.RecordUnreachable(5, m.now)
	m.setState(1, StoreDecommissioning)
	for range 100 {
		for _, operator := range m.Schedule(m.now) {
			m.execute(operator)
		}
	}
	require.Zero(t, countReplicas([]*store{m.stores[1], m.stores[5]}))
	m.now = m.now.Add(exclusionBackoff.Min)
	m.Schedule(m.now)
	require.False(t, m.stores[5].isLastChoice)
}
