package owners_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/meta/owners"
	"tessel/internal/protocol"
)

const gatewayCount, machineCount = 24, 972

// gatewayModel derives the busy shares from the machines that the set assigns.
type gatewayModel struct {
	set    owners.Set
	random *rand.Rand
	// getCost returns the share of a gateway's cores that it needs for relayShare and its clients. relayShare is 1 for the mean number of machines.
	getCost func(id protocol.NodeID, relayShare float64) float64
}

func newGatewayModel() *gatewayModel {
	m := &gatewayModel{random: rand.New(rand.NewPCG(1, 2))}
	for id := range uint64(gatewayCount) {
		m.set.RecordNode(&protocol.Node{NodeId: id + 1, Name: fmt.Sprint("gateway-", id), IsLive: true, PeerAddress: "host:1"})
	}
	return m
}

func (m *gatewayModel) countMachines() map[protocol.NodeID]int {
	counts := map[protocol.NodeID]int{}
	for machine := range machineCount {
		counts[m.set.RankOwners(&protocol.Node{Machine: fmt.Sprint(machine)})[0].ID()]++
	}
	return counts
}

// runRevisions returns the number of changed weights. Each share has up to 0.03 of noise.
func (m *gatewayModel) runRevisions(revisionCount int) (changeCount int) {
	for range revisionCount {
		shares, counts := map[protocol.NodeID]float64{}, m.countMachines()
		for _, node := range m.set.ListNodes() {
			shares[node.ID()] = min(m.getCost(node.ID(), float64(counts[node.ID()])*gatewayCount/machineCount)+0.06*m.random.Float64()-0.03, 1)
		}
		for id, exponent := range owners.ReviseWeights(m.set.ListNodes(), func(id protocol.NodeID) float64 { return shares[id] }) {
			node := m.set.ListNodes()[id-1].CloneVT()
			node.OwnerWeightExponent = exponent
			m.set.RecordNode(node)
			changeCount++
		}
	}
	return changeCount
}

func TestMachinesLeaveASlowGatewayForOneWithoutClientsAndReturn(t *testing.T) {
	const slowID, clientlessID = 3, 7
	m := newGatewayModel()
	evenCounts := m.countMachines()
	m.getCost = func(id protocol.NodeID, relayShare float64) float64 {
		switch id {
		case slowID:
			return 1.8 * (0.4 + 0.3*relayShare)
		case clientlessID:
			return 0.3 * relayShare
		default:
			return 0.4 + 0.3*relayShare
		}
	}
	m.runRevisions(2)
	require.Less(t, m.countMachines()[slowID], evenCounts[slowID]/3)
	m.runRevisions(20)
	require.Greater(t, m.countMachines()[clientlessID], evenCounts[clientlessID]*4/3)
	require.LessOrEqual(t, m.runRevisions(100), 2, "the weights have not settled")

	m.getCost = func(protocol.NodeID, float64) float64 { return 0.1 }
	m.runRevisions(8)
	require.Equal(t, evenCounts, m.countMachines())
}

func TestWeightsStayWhileAllGatewaysAreSaturated(t *testing.T) {
	m := newGatewayModel()
	m.getCost = func(_ protocol.NodeID, relayShare float64) float64 { return 0.9 + 0.3*relayShare }
	require.Zero(t, m.runRevisions(20))
}
