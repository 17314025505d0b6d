package ownership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestMachinesSpreadEvenlyAndFallBackToTheirStandby(t *testing.T) {
	const gatewayCount, machineCount = 15, 980
	var nodes []*protocol.Node
	for i := range gatewayCount {
		nodes = append(nodes, &protocol.Node{Name: fmt.Sprint("gateway-", i)})
	}
	all, remaining := NewGateways(nodes), NewGateways(nodes[1:])
	machineCounts := map[string]int{}
	for i := range machineCount {
		store := &protocol.Node{Address: fmt.Sprintf("node%d:7200", i)}
		ranking := all.RankOwners(store)
		require.ElementsMatch(t, nodes, ranking)
		require.Equal(t, ranking, NewGateways(nodes).RankOwners(&protocol.Node{Address: fmt.Sprintf("node%d:7201", i)}))
		machineCounts[ranking[0].Name]++
		expected := ranking[0]
		if expected == nodes[0] {
			expected = ranking[1]
		}
		require.Same(t, expected, remaining.RankOwners(store)[0])
	}
	for _, node := range nodes {
		require.InEpsilon(t, machineCount/gatewayCount, machineCounts[node.Name], 0.35)
	}
}

func TestWeightMovesMachinesOnlyBetweenOwnerAndStandby(t *testing.T) {
	const gatewayCount, machineCount = 8, 4000
	rankMachines := func(exponent int32) (ownedCount int, links [][]string) {
		nodes := []*protocol.Node{{Name: "weighted", OwnerWeightExponent: exponent}}
		for i := range gatewayCount - 1 {
			nodes = append(nodes, &protocol.Node{Name: fmt.Sprint("gateway-", i)})
		}
		for i := range machineCount {
			ranking := NewGateways(nodes).RankOwners(&protocol.Node{Machine: fmt.Sprint(i)})
			if links = append(links, []string{min(ranking[0].Name, ranking[1].Name), max(ranking[0].Name, ranking[1].Name)}); ranking[0] == nodes[0] {
				ownedCount++
			}
		}
		return ownedCount, links
	}
	evenCount, expectedLinks := rankMachines(0)
	for exponent, expectedRatio := range map[int32]float64{-4: 0.25, -2: 0.5, 2: 1.5} {
		ownedCount, links := rankMachines(exponent)
		require.InDelta(t, expectedRatio, float64(ownedCount)/float64(evenCount), 0.1)
		require.Equal(t, expectedLinks, links)
	}
}
