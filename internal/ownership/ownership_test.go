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
