package server

import (
	"context"
	"time"

	"tessel/internal/membership"
	"tessel/internal/replication"
	"tessel/internal/timeutil"
)

const conditionInterval = 200 * time.Millisecond

// relayConditions tells meta that host is slow, and host that meta is silent, until ctx ends.
func (n *node) relayConditions(ctx context.Context, member *membership.Member, host *replication.Host) error {
	for timeutil.SleepUntilTick(ctx, conditionInterval) {
		member.Conditions.IsSlow.Store(host.IsSlow())
		if member.MeasureSilence() > 2*membership.GetHeartbeatInterval(n.description.Role, n.meta.GetStoreCount()) {
			host.ProbeOracle()
		}
	}
	return nil
}
