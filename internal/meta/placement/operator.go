package placement

import (
	"cmp"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const (
	// maxRunningCount bounds the automatic operators of the whole cluster, each of whose steps changes a route at every gateway.
	// Balancing stops at maxBalancingCount, which leaves room for repairs, and at maxTransferCount transfers, which take only milliseconds.
	maxRunningCount, maxBalancingCount, maxTransferCount = 512, 256, 16
	// smallRegionSizeBytes is the size up to which the move of a hot region counts as copying no data.
	smallRegionSizeBytes = 1 << 20
	// failureDelay is how long a region gets no automatic operator after one has failed.
	failureDelay = 2 * time.Second
	// pinDuration is how long balancing leaves the result of a forced move or leader transfer alone.
	pinDuration = time.Minute
)

// limitKind is a resource of a store that operators use.
type limitKind uint8

const (
	snapshotSendLimit limitKind = iota
	snapshotReceiveLimit
	// largeReceiveLimit also counts the snapshots of large regions.
	largeReceiveLimit
	// proposalLimit is for the operators that copy no data, at the region's leader.
	proposalLimit
	// saturationLimit is for each store that an operator involves, and applies only while its machine is saturated.
	// reliefLimit replaces it at the stores that shed a hot region.
	saturationLimit
	reliefLimit
	// handOverLimit is the only limit of a PurposeHandOver, at the region's leader. Transfers that run together share their packets and syncs.
	handOverLimit
	// repairLimit is for each live store of a PurposeRepair. It is no count, but the repairBudget of the store's machine.
	// urgentRepairLimit replaces it if the region lacks a replica. Those repairs precede the others.
	repairLimit
	urgentRepairLimit
	limitKindCount
)

// baseOperatorCounts bounds the automatic operators of each store, before getMaxCount allows for its cores.
var baseOperatorCounts = [limitKindCount]int{
	snapshotSendLimit: 4, snapshotReceiveLimit: 4, largeReceiveLimit: 4, proposalLimit: 16, saturationLimit: 1, reliefLimit: 4, handOverLimit: 64,
}

// limit is one resource of one store.
type limit struct {
	store *store
	kind  limitKind
}

func (l limit) isReached() bool {
	return l.lacksRepairBudget() || l.store.operatorCounts[l.kind] >= l.getMaxCount()
}

// Purpose tells why an operator runs.
type Purpose string

// The purposes of operators.
const (
	PurposeRepair         Purpose = "repair"
	PurposeDrain          Purpose = "drain"
	PurposeMerge          Purpose = "merge"
	PurposeBalanceReplica Purpose = "balance_replica"
	PurposeBalanceLeader  Purpose = "balance_leader"
	PurposeHandOver       Purpose = "hand_over"
	PurposeBalanceLoad    Purpose = "balance_load"
	PurposeShedLoad       Purpose = "shed_load"
	PurposeMoveFilled     Purpose = "move_filled"
	PurposeSplitLoad      Purpose = "split_load"
	PurposeForced         Purpose = "forced"
)

// Target is the placement that an operator gives to one region.
type Target struct {
	RegionID protocol.RegionID
	StartKey keys.Key
	// Stores are to hold the region's voters, and its only replicas.
	Stores []protocol.NodeID
	// Leader is one of Stores, or 0 if any may lead.
	Leader protocol.NodeID

	region *region
	stores []*store
	leader *store
}

// Operator is one change. No other operator touches its regions until it has finished.
type Operator struct {
	Purpose Purpose
	// Targets has one element, or two for a merge: the left region, which absorbs the right one once
	// both have reached their targets.
	Targets []Target
	// SplitKeys, if not nil, makes the operator split its one region there instead.
	SplitKeys []keys.Key
	// Sender, if not 0, is a voter of its one region that first takes the leadership, and so sends the snapshot.
	Sender protocol.NodeID

	limits []limit
	// endMove, if not nil, follows the split.
	endMove *endMove
	// copies has the replicas that a running operator adds.
	copies []replicaCopy
	// isBlockingSplit is set once ForceSplit has found one of the operator's regions busy.
	isBlockingSplit bool
}

func newOperator(purpose Purpose, targets ...Target) *Operator {
	return newOperatorWithSender(purpose, nil, targets...)
}

// newOperatorWithSender takes nil for the region's leader.
func newOperatorWithSender(purpose Purpose, chosenSender *store, targets ...Target) *Operator {
	operator := &Operator{Purpose: purpose, Targets: targets, Sender: chosenSender.getID()}
	for _, target := range targets {
		sender := cmp.Or(chosenSender, target.region.leader)
		kind := proposalLimit
		if purpose == PurposeHandOver {
			kind = handOverLimit
		}
		for _, store := range target.stores {
			if !slices.Contains(target.region.stores, store) && (purpose != PurposeBalanceLoad || target.region.SizeBytes > smallRegionSizeBytes) {
				if target.region.isLarge() {
					operator.limits = append(operator.limits, limit{store: store, kind: largeReceiveLimit})
				}
				operator.limits = append(operator.limits, limit{store: store, kind: snapshotReceiveLimit})
				kind = snapshotSendLimit
			}
		}
		if sender != nil {
			operator.limits = append(operator.limits, limit{store: sender, kind: kind})
		}
		operator.addSaturationLimits(target)
		operator.addRepairLimits(target)
	}
	return operator
}

// addSaturationLimits exempts a drain, for which a process waits before it stops, and a transfer that relieves a machine.
func (o *Operator) addSaturationLimits(target Target) {
	if o.Purpose == PurposeDrain || o.Purpose == PurposeHandOver {
		return
	}
	kind := saturationLimit
	if o.Purpose == PurposeBalanceLoad || o.Purpose == PurposeSplitLoad || o.Purpose == PurposeShedLoad {
		kind = reliefLimit
	}
	for _, member := range target.region.stores {
		o.limits = append(o.limits, limit{store: member, kind: kind})
	}
	for _, added := range target.stores {
		if !slices.Contains(target.region.stores, added) {
			o.limits = append(o.limits, limit{store: added, kind: saturationLimit})
		}
	}
}

// newTarget keeps the region's leader if it is among stores, and otherwise selects one.
func newTarget(region *region, stores []*store) Target {
	leader := region.leader
	if leader != nil && !slices.Contains(stores, leader) {
		leader = selectLeader(region, stores, region.table)
	}
	return newTargetWithLeader(region, stores, leader)
}

func newTargetWithLeader(region *region, stores []*store, leader *store) Target {
	target := Target{
		RegionID: region.Region.ID, StartKey: region.Region.Span.Start, Stores: listStoreIDs(stores), region: region, stores: stores, leader: leader,
	}
	if leader != nil && leader != region.leader {
		target.Leader = leader.ID
	}
	return target
}

// findReachedLimit returns a limit that keeps the operator from starting.
func (o *Operator) findReachedLimit() (limit, bool) {
	if index := slices.IndexFunc(o.limits, limit.isReached); index >= 0 {
		return o.limits[index], true
	}
	return limit{}, false
}

func (s *Scheduler) countOperator(operator *Operator, change int) {
	if s.runningCount += change; operator.Purpose == PurposeBalanceLeader {
		s.transferCount += change
	} else if operator.Purpose == PurposeShedLoad {
		s.sheddingCount += change
	}
	for _, limit := range operator.limits {
		limit.store.operatorCounts[limit.kind] += change
	}
}

// reserve marks the operator as running.
func (s *Scheduler) reserve(operator *Operator) *Operator {
	s.countOperator(operator, 1)
	operator.chargeRepairBudgets()
	for _, target := range operator.Targets {
		target.region.operator = operator
		s.reserveDiskSpace(operator, target)
		s.assignLoad(target.region, target.stores, target.leader)
	}
	return operator
}

// tryStart starts the operator unless a limit is reached.
func (s *Scheduler) tryStart(operator *Operator) (isStarted bool) {
	_, isLimited := operator.findReachedLimit()
	if !isLimited {
		s.started = append(s.started, s.reserve(operator))
	}
	return !isLimited
}

// Finish ends an operator. The routing table must show its result already.
func (s *Scheduler) Finish(operator *Operator, hasSucceeded bool, now time.Time) {
	s.countOperator(operator, -1)
	operator.finishCopies()
	if hasSucceeded && operator.endMove != nil {
		s.endMoves = append(s.endMoves, operator.endMove)
	}
	for _, target := range operator.Targets {
		region := target.region
		region.operator = nil
		if !s.isCurrent(region) {
			continue
		}
		if !hasSucceeded {
			region.retryTime = now.Add(failureDelay)
		}
		s.placeAtRoute(region)
		s.scheduleCheck(region, now)
	}
}
