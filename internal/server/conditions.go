package server

import (
	"context"
	"time"

	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
)

const conditionInterval = 250 * time.Millisecond

// relayConditions tells meta that host is slow, and host that meta is silent, until ctx ends.
func (n *node) relayConditions(ctx context.Context, member *membership.Member, host *replication.Host) error {
	member.Conditions.HasOwnMachine.Store(n.config.CoreCount == 0 && n.description.Role == protocol.NodeRole_NODE_ROLE_STORE)
	for timeutil.Sleep(ctx, conditionInterval) {
		member.Conditions.IsSlow.Store(host.IsSlow())
		if member.MeasureSilence() > 2*membership.GetHeartbeatInterval(n.description.Role, n.meta.GetStoreCount()) {
			host.ProbeOracle()
		}
	}
	return nil
}
