package timeouts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestInequalitiesHold(t *testing.T) {
	const (
		// failoverTime runs from the crash of a leader to the end of the first election.
		failoverTime           = (SuspicionTicks + PreVoteTicks + ElectionTicks) * ReplicationTick
		overloadedFailoverTime = failoverTime + MaxGraceTicks*ReplicationTick
		// sweepTime runs from the crash of a gateway to the resolution of its locks.
		sweepTime             = LockTTL + LockResolverInterval + DecideTimeout + MaxResolutionDelay
		livenessTimeout       = 2*MinNodeHeartbeatInterval + LivenessMargin
		connectionFailureTime = (PingTicks + PongTicks) * ConnectionTick
	)
	for _, inequality := range []struct {
		duration, limit time.Duration
		reason          string
	}{
		{sweepTime, OrphanedLockLimit,
			"the lock resolver must meet P5, also behind one decision that times out"},
		{MinSweptLockAge + LockResolverInterval, LockTTL,
			"the lock resolver must know the oracle's time before a lock expires, or the minimum age adds to sweepTime"},
		{LockHeartbeatInterval + failoverTime, LockTTL,
			"a live commit must keep its locks across a failover of its primary's region or of meta"},
		{2 * LivenessNoticeInterval, LockTTL,
			"one lost notice must not make every store ask the primary's region"},
		{sweepTime, MaxLockWait,
			"a prewrite must outlast the locks of a crashed gateway"},
		{sweepTime, ConflictRetryTimeout,
			"a write-only transaction must outlast the locks of a crashed gateway"},

		{RowLockRenewalInterval + StoreFailureDetectionTime, RowLockLease,
			"a renewal on a broken link must reach its store through a relay before the lease ends"},
		{AdvisoryLockRenewalInterval + CommitCheckValidity + 2*StoreFailureDetectionTime, AdvisoryLockLease,
			"neither a failover nor a commit may need a renewal of advisory locks out of turn"},
		{failoverTime + RowLockReportTimeout, RowLockRecoveryTimeout,
			"row locks must outlast the failure of a machine with their leader, the meta leader and another gateway"},
		{RowLockRecoveryTimeout + overloadedFailoverTime, RegionUnavailableTimeout,
			"a leader that cannot reach meta must accept prewrites before they fail"},
		{2 * connectionFailureTime, FinishedOwnerRetention,
			"a request that a partition has delayed, also on its way through a relay, must not lock a row for a transaction that has ended"},
		{RowLockLease, OrphanedLockLimit,
			"P5 covers the row locks of a crashed gateway"},

		{BackupHeartbeatInterval + failoverTime, BackupTakeoverDelay,
			"a failover of the catalog's region must not interrupt a full backup"},
		{BackupPieceInterval + max(BackupTakeoverDelay+BackupHeartbeatInterval, sweepTime) + failoverTime, BackupLagLimit,
			"the lag must stay within its limit when a machine fails with the backup's gateway, during a write of its record, and a store"},

		{(DeposedStoreSilenceIntervalCount + 2) * StoreMonitorInterval, SuspicionTicks * ReplicationTick,
			"the ping of a failed store is overdue when its regions elect other leaders"},
		{(StoreSilenceIntervalCount + 2) * StoreMonitorInterval, StoreFailureDetectionTime,
			"the monitor needs up to two intervals to start the ping whose silence it counts"},
		{StoreFailureDetectionTime, connectionFailureTime,
			"the router must turn to other replicas before the transport drops the connection to a slow store"},
		{StoreFailureDetectionTime + overloadedFailoverTime + BarrierTimeout, RegionUnavailableTimeout,
			"the crash of one store must fail no statement, also in an overload"},
		{LeaderSilenceTicks*ReplicationTick + failoverTime, RegionUnavailableTimeout,
			"a silent leader on a live node must be replaced before its statements fail"},

		{3 * PeerHeartbeatTicks * ReplicationTick, SuspicionTicks * ReplicationTick,
			"two late heartbeats must not start elections"},
		{(SuspicionTicks + MaxGraceTicks + 1) * ReplicationTick, FenceTicks * ReplicationTick,
			"a peer must be suspected before it is fenced, also in an overload"},
		{2 * LeaderHeartbeatTicks * ReplicationTick, LeaderSilenceTicks * ReplicationTick,
			"one lost heartbeat must not depose a leader"},
		{PreVoteTicks * ReplicationTick, ElectionTicks * ReplicationTick,
			"an election needs a round trip, as a pre-vote does, and also syncs"},

		{overloadedFailoverTime, MetaUnavailableTimeout,
			"the crash of the meta leader must fail no call, also in an overload"},
		{MinNodeHeartbeatInterval + failoverTime, MaxRelaySilence,
			"a gateway must stay a relay across a failover of meta, or all its stores dial the meta nodes"},
		{StoreFailureDetectionTime, livenessTimeout,
			"routers must avoid a crashed store without waiting for meta"},
		{livenessTimeout + MetaUnavailableTimeout, GatewayLease,
			"a gateway must hold the safe point for as long as its statements wait for meta"},
	} {
		assert.LessOrEqual(t, inequality.duration, inequality.limit, inequality.reason)
	}
}
