// Package timeouts has the timeouts and intervals whose order matters across packages. Its test states each
// inequality between them with its reason. A constant that no other depends on stays in its own package.
package timeouts

import "time"

// The locks of a commit.
const (
	// OrphanedLockLimit is promise P5: the time within which a crashed gateway's locks are resolved, if their regions have leaders.
	OrphanedLockLimit = 5 * time.Second
	// LockTTL is how long after a prewrite or a heartbeat others may roll a transaction back.
	LockTTL = 2500 * time.Millisecond
	// BatchPrewriteTimeout is how long a member of a batch holds its other locks while a store does not answer for one of its keys.
	BatchPrewriteTimeout = LockTTL
	// MaxBatchPrewriteTime replaces that while the store works off a queue, because the repetition would only join that queue again.
	MaxBatchPrewriteTime = 10 * time.Second
	// LockHeartbeatInterval separates the extensions of a primary lock.
	LockHeartbeatInterval = 500 * time.Millisecond
	// LivenessNoticeInterval separates the notices of a slow commit to the stores with its locks. Each is valid for LockTTL.
	LivenessNoticeInterval = time.Second
	// LockResolverInterval separates a store's searches for expired locks.
	LockResolverInterval = 250 * time.Millisecond
	// MinSweptLockAge is how long a lock stays before the lock resolver asks the oracle whether it has expired.
	// Under load every store has young locks, and their requests would outnumber the gateways'.
	MinSweptLockAge = time.Second
	// DecideTimeout bounds how long one unavailable primary region delays the decisions of other transactions.
	DecideTimeout = time.Second
	// MaxResolutionDelay bounds how long a resolution waits to share the log entry of a prewrite.
	MaxResolutionDelay = 400 * time.Millisecond
	// MaxLockWait bounds the wait of a prewrite for a transaction that keeps extending its locks.
	MaxLockWait = 10 * time.Second
	// ConflictRetryTimeout bounds the retries of a write-only transaction after lock conflicts.
	ConflictRetryTimeout = 10 * time.Second
	// CommitCheckValidity bounds how far a commit timestamp exceeds the timestamp at which the transaction's tables were checked.
	// An unknown outcome is reported only after it.
	CommitCheckValidity = 2 * time.Second
)

// Row locks.
const (
	// RowLockLease is how long a store keeps the row locks of an owner that has sent nothing.
	RowLockLease = 2500 * time.Millisecond
	// RowLockRenewalInterval separates the renewals of that lease.
	RowLockRenewalInterval = RowLockLease / 5
	// AdvisoryLockLease is how long after its last renewal the advisory locks of a session may be taken by others.
	AdvisoryLockLease = 10 * time.Second
	// AdvisoryLockRenewalInterval separates the renewals of that lease.
	AdvisoryLockRenewalInterval = time.Second
	// FinishedOwnerRetention is how long a store refuses the delayed lock requests of a transaction that has ended.
	FinishedOwnerRetention = 30 * time.Second
	// RowLockReportTimeout is how long a new leader waits for a gateway to report its row locks.
	RowLockReportTimeout = 500 * time.Millisecond
	// RowLockRecoveryTimeout bounds that recovery while the meta group, which relays it, is unreachable.
	RowLockRecoveryTimeout = 3 * time.Second
)

// GetDeadlockCheckDelay returns the pause before the next search for a deadlock by a waiter for a row. It is a fraction of waitTime, the
// wait so far, so that a cycle that closes late, or that a search has missed during a change of leader, adds only that fraction.
func GetDeadlockCheckDelay(waitTime time.Duration) time.Duration {
	const minDelay, maxDelay, divisor = 20 * time.Millisecond, 500 * time.Millisecond, 6
	return min(max(waitTime/divisor, minDelay), maxDelay)
}

// The continuous backup.
const (
	// BackupLagLimit is the promised age of the newest time that the backup covers.
	BackupLagLimit = 10 * time.Second
	// BackupPieceInterval separates the pieces of its log.
	BackupPieceInterval = 2 * time.Second
	// BackupHeartbeatInterval separates the writes of its record, and each gateway's reads of that.
	BackupHeartbeatInterval = time.Second
	// BackupTakeoverDelay is the age of a heartbeat from which another gateway claims the backup. A mistake costs only time.
	BackupTakeoverDelay = 3 * time.Second
)

// A router's view of the stores.
const (
	// StoreMonitorInterval separates a router's checks for stores that do not respond.
	StoreMonitorInterval = 100 * time.Millisecond
	// StoreSilenceIntervalCount is how long a store may answer neither a ping nor any call before its calls are canceled.
	StoreSilenceIntervalCount = 6
	// DeposedStoreSilenceIntervalCount replaces that when one of the store's regions elects another leader.
	DeposedStoreSilenceIntervalCount = 3
	// StoreFailureDetectionTime exceeds the time from the break of a link that carries calls until the router notices it.
	StoreFailureDetectionTime = 2 * StoreSilenceIntervalCount * StoreMonitorInterval
	// RegionUnavailableTimeout is how long work is retried while no replica accepts any of it.
	RegionUnavailableTimeout = 15 * time.Second
)

// Replication. The names that end in Ticks count ReplicationTick.
const (
	// ReplicationTick is the unit of time of the replicas.
	ReplicationTick = 100 * time.Millisecond
	// PeerHeartbeatTicks separates the heartbeats between two nodes.
	PeerHeartbeatTicks = 2
	// SuspicionTicks is the silence after which a peer is suspected, on a node that is not overloaded.
	SuspicionTicks = 6
	// MaxGraceTicks bounds the time that is added to SuspicionTicks on an overloaded node.
	MaxGraceTicks = 24
	// FenceTicks is the silence after which a peer is fenced. The end of a fence costs a write at meta, which the
	// short suspicions of an overloaded cluster must not.
	FenceTicks = 50
	// LeaderHeartbeatTicks is the longest silence of a leader that is not idle.
	LeaderHeartbeatTicks = 10
	// LeaderSilenceTicks is how long a follower that is not idle trusts a silent leader on a live node.
	LeaderSilenceTicks = 50
	// PreVoteTicks is the time that a round of pre-votes gets. Unlike an election, it waits for no sync.
	PreVoteTicks = 2
	// ElectionTicks is the time that an election gets before the next one starts.
	ElectionTicks = 5
	// BarrierTimeout bounds a read barrier.
	BarrierTimeout = time.Second
)

// The meta group and its view of the nodes.
const (
	// MetaUnavailableTimeout is how long a call is retried while the meta group has no reachable leader.
	MetaUnavailableTimeout = 15 * time.Second
	// MinNodeHeartbeatInterval separates the heartbeats to meta of a gateway, and of a store in a small cluster.
	MinNodeHeartbeatInterval = 500 * time.Millisecond
	// MaxRelaySilence is how long after the meta leader's last response a node offers itself as a relay.
	MaxRelaySilence = 2 * time.Second
	// LivenessMargin is added to two heartbeat intervals to give the silence after which a node is no longer live.
	LivenessMargin = 2 * time.Second
	// GatewayLease is how long a silent gateway stays registered and holds the safe point.
	GatewayLease = 30 * time.Second
)

// Connections. The names that end in Ticks count ConnectionTick.
const (
	// ConnectionTick separates the checks of a client's connections.
	ConnectionTick = 500 * time.Millisecond
	// PingTicks is the silence after which a connection that is in use sends a ping.
	PingTicks = 4
	// PongTicks is how long a ping may be unanswered before the connection fails. It is long, so that a
	// peer that is merely slow is not dialed again.
	PongTicks = 14
)
