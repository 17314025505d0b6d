package meta

import (
	"maps"
	"time"

	"tessel/internal/protocol"
)

// lostGatewayRetention is how long a gateway that has failed is listed as down, unless one with its name joins.
const lostGatewayRetention = time.Hour

// lostGateways holds, by name, the gateways whose leases have expired without a request to stop. It is only
// for display, and is not stored. The state's mutex guards it.
type lostGateways map[string]lostGateway

type lostGateway struct {
	node     *protocol.Node
	lostTime time.Time
}

// recordNode follows each change of a node's record.
func (l lostGateways) recordNode(record *protocol.NodeRecord) {
	switch node := record.Node; {
	case node.Role != protocol.NodeRole_NODE_ROLE_GATEWAY:
	case record.IsDown && !node.IsStopping && !node.IsReplaced:
		l.deleteExpired()
		l[node.Name] = lostGateway{node: node, lostTime: time.Now()}
	default:
		delete(l, node.Name)
	}
}

func (l lostGateways) deleteExpired() {
	maps.DeleteFunc(l, func(_ string, lost lostGateway) bool { return time.Since(lost.lostTime) > lostGatewayRetention })
}

func (l lostGateways) listStatuses() (statuses []*protocol.NodeStatus) {
	l.deleteExpired()
	for _, lost := range l {
		statuses = append(statuses, &protocol.NodeStatus{Node: lost.node, Usage: &protocol.NodeUsage{}})
	}
	return statuses
}
