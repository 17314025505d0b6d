package placement

import (
	"cmp"
	"math"
	"slices"
)

// Only the two survivors of a triple have the data of a lost store. So both send it, each to many receivers: a stream
// keeps about one core of its receiver busy, and a fifth of one of its sender.

const (
	// largeRegionSizeBytes is the size above which the time of a move is that of copying its rows and building their segments.
	largeRegionSizeBytes = 8 << 20
	// A store sends sendsPerCore snapshots at a time for each of its cores, and receives a large one for each coresPerLargeReceive.
	sendsPerCore, coresPerLargeReceive = 2, 2
	// maxSendCount is what package replication sends at a time.
	maxSendCount = 16
)

// assignCores divides the cores of each machine among its stores. It runs after the stores have changed.
func (s *Scheduler) assignCores() {
	storeCounts := map[machineKey]int{}
	for _, store := range s.listMembers() {
		storeCounts[store.getMachineKey()]++
	}
	for _, store := range s.stores {
		store.ownCoreCount = store.CoreCount / max(storeCounts[store.getMachineKey()], 1)
	}
}

// getMaxCount returns the number of automatic operators that may use the resource at a time.
func (l limit) getMaxCount() int {
	switch count := baseOperatorCounts[l.kind]; l.kind {
	case snapshotSendLimit:
		return min(max(sendsPerCore*l.store.ownCoreCount, count), maxSendCount)
	case largeReceiveLimit:
		return min(max(l.store.ownCoreCount/coresPerLargeReceive, 1), count)
	case saturationLimit, reliefLimit:
		if !l.store.machine.isSaturated {
			return math.MaxInt32
		}
		return count
	case repairLimit, urgentRepairLimit:
		return math.MaxInt32
	default:
		return count
	}
}

func (r *region) isLarge() bool { return r.SizeBytes > largeRegionSizeBytes }

// newRepairOperator returns the operator that gives the region the stores of planRepair. For a large region that
// has lost a replica, it replaces a busy receiver or sender by one that is free, or else has the shortest queue.
func (s *Scheduler) newRepairOperator(region *region, stores []*store) *Operator {
	survivors := slices.DeleteFunc(slices.Clone(stores), func(kept *store) bool { return !slices.Contains(region.stores, kept) })
	hasLostReplica := slices.ContainsFunc(region.stores, func(member *store) bool { return member.State == StoreDown })
	if !region.isLarge() || !hasLostReplica || len(survivors) != len(stores)-1 || region.leader == nil {
		return newOperator(PurposeRepair, newTarget(region, stores))
	}
	planned := stores[len(survivors)]
	receivers := []*store{planned}
	if home := findHomeCopyset(region.stores); home != nil {
		candidates := home.stores
		if s.usesTriples {
			candidates = s.listReceiverStores(home)
		}
		for _, candidate := range candidates {
			if candidate.acceptsReplicas() && !slices.Contains(region.stores, candidate) && countConflicts(candidate, survivors) <= countConflicts(planned, survivors) {
				receivers = append(receivers, candidate)
			}
		}
	}
	senders := []*store{region.leader}
	for _, survivor := range survivors {
		if survivor.isLive() && !survivor.isSlow && !survivor.isQuarantined(region) && !region.isDisputed() {
			senders = append(senders, survivor)
		}
	}
	receiver, sender := s.selectLeastBusy(receivers, largeReceiveLimit), s.selectLeastBusy(senders, snapshotSendLimit)
	if sender == region.leader {
		return newOperator(PurposeRepair, newTarget(region, append(survivors, receiver)))
	}
	return newOperatorWithSender(PurposeRepair, sender, newTargetWithLeader(region, append(survivors, receiver), sender))
}

// selectLeastBusy returns the first of candidates that is below its limit of kind, or else the one with the fewest waiting regions.
func (s *Scheduler) selectLeastBusy(candidates []*store, kind limitKind) *store {
	getQueueLength := func(candidate *store) int {
		if used := (limit{candidate, kind}); used.isReached() {
			return 1 + len(s.waiting[used])
		}
		return 0
	}
	return slices.MinFunc(candidates, func(a, b *store) int { return cmp.Compare(getQueueLength(a), getQueueLength(b)) })
}
