package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// newZoneModel has one store on each machine, whose name starts with its zone. The IDs count from 1.
func newZoneModel(t *testing.T, machines ...string) *model {
	m := newModel(t, 0, 1)
	m.addMachines(machines...)
	m.addTable(100, 120, largeSize, m.SelectInitialStores())
	m.settle()
	return m
}

func (m *model) addMachines(machines ...string) {
	for _, machine := range machines {
		m.SetStore(StoreInfo{ID: protocol.NodeID(len(m.stores) + 1), Zone: machine[:1], Machine: machine, State: StoreLive})
	}
	m.addStores(0, 1)
}

func (m *model) setStates(state StoreState, ids ...protocol.NodeID) {
	for _, id := range ids {
		m.setState(id, state)
	}
	m.settle()
}

func TestRegionsReturnToThreeZones(t *testing.T) {
	for name, run := range map[string]func(*testing.T) *model{
		"copyset loses a zone": func(t *testing.T) *model {
			m := newZoneModel(t, "c1", "c2", "c3", "c4", "a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4")
			m.setStates(StoreDecommissioning, 1, 3)
			return m
		},
		"outage": func(t *testing.T) *model {
			m := newZoneModel(t, "c1", "c2", "a1", "a2", "b1", "b2")
			m.setStates(StoreDown, 1, 2)
			m.setStates(StoreLive, 1, 2)
			return m
		},
		"new zone": func(t *testing.T) *model {
			m := newZoneModel(t, "a1", "a2", "b1", "b2")
			m.addMachines("c1")
			return m
		},
		"forced move in a short outage": func(t *testing.T) *model {
			m := newZoneModel(t, "c1", "a1", "a2", "b1")
			m.setStates(StoreSuspect, 1)
			operator, err := m.ForceMove(1, m.now)
			require.NoError(t, err)
			m.execute(operator)
			m.settle()
			m.setState(1, StoreLive)
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := run(t)
			m.settle()
			for id, region := range m.regions {
				require.True(t, region.isHealthy(), "region %d", id)
				require.Zero(t, sumConflicts(region.stores), "region %d", id)
			}
		})
	}
}

func TestMachineNamesMayRepeatAcrossZones(t *testing.T) {
	m := newZoneModel(t, "a1", "a2", "a3")
	m.SetStore(StoreInfo{ID: 4, Zone: "b", Machine: "a1", State: StoreLive})
	m.SetStore(StoreInfo{ID: 5, Zone: "c", Machine: "a1", State: StoreLive})
	m.addMachines()
	m.settle()
	for id, region := range m.regions {
		require.Subset(t, listStoreIDs(region.stores), []protocol.NodeID{4, 5}, "region %d", id)
	}
}

func TestSpansOfStoreOmitRunningMoves(t *testing.T) {
	m := newZoneModel(t, "a1", "b1", "c1")
	m.addMachines("c2")
	require.NotEmpty(t, m.Schedule(m.now))
	require.Empty(t, m.ListSpans(4))
	require.Len(t, m.ListSpans(1), len(m.regions))
}
