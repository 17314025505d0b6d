package placement

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// ErrBusy reports a forced change that can start once another operator has finished or the
// routing table has caught up.
var ErrBusy = errors.New("the region is being changed")

// ErrNoRegion reports a region ID that is not in the routing table.
var ErrNoRegion = errors.New("does not exist")

func (s *Scheduler) findFreeRegion(id protocol.RegionID) (*region, error) {
	region := s.regions[id]
	if region == nil {
		return nil, fmt.Errorf("region %d %w", id, ErrNoRegion)
	}
	if region.operator != nil {
		return nil, ErrBusy
	}
	return region, nil
}

// ForceSplit reserves the region for a split. Like the other Force methods it ignores the limits
// of automatic operators, and its caller must call Finish.
func (s *Scheduler) ForceSplit(id protocol.RegionID) (*Operator, error) {
	region, err := s.findFreeRegion(id)
	if errors.Is(err, ErrBusy) {
		s.regions[id].operator.isBlockingSplit = true
	}
	if err != nil {
		return nil, err
	} else if region.isDisputed() {
		return nil, errDisputed
	}
	return s.reserve(newOperator(PurposeForced, newTarget(region, region.stores))), nil
}

// IsBlockingSplit reports whether a forced split has had to wait for the region's operator.
func (s *Scheduler) IsBlockingSplit(id protocol.RegionID) bool {
	region := s.regions[id]
	return region != nil && region.operator != nil && region.operator.isBlockingSplit
}

var errDisputed = errors.New("a region whose replicas differ keeps its bounds and stores until it is repaired")

// ForceMerge starts the merge of the region and its right neighbor.
func (s *Scheduler) ForceMerge(id protocol.RegionID) (*Operator, error) {
	left, err := s.findFreeRegion(id)
	if err != nil {
		return nil, err
	}
	if bytes.Equal(left.Region.Span.End, keys.Max) {
		return nil, fmt.Errorf("region %d is the last one, and has no right neighbor", id)
	}
	right := s.findRegion(s.table.Find(left.Region.Span.End))
	if right == nil || right.operator != nil {
		return nil, ErrBusy
	}
	if left.isDisputed() || right.isDisputed() {
		return nil, errDisputed
	}
	if !left.isHealthy() && !right.isHealthy() {
		return nil, fmt.Errorf("regions %d and %d have replicas on stores that are not live", id, right.Region.ID)
	}
	return s.reserve(newMergeOperator(PurposeForced, left, right)), nil
}

// ForceMove starts the move of one of the region's replicas: one whose store is not live if there
// is one, and otherwise a random one of those whose replacement shares the fewest failure domains.
// A healthy region of a triple moves whole, since a single replica elsewhere would give the stores further peers.
func (s *Scheduler) ForceMove(id protocol.RegionID, now time.Time) (*Operator, error) {
	region, err := s.findFreeRegion(id)
	if err != nil {
		return nil, err
	}
	if region.isDisputed() {
		return nil, errDisputed
	}
	if stores := s.selectNeighborTriple(region); stores != nil {
		region.pinEnd = now.Add(pinDuration)
		return s.reserve(newOperator(PurposeForced, newTarget(region, stores))), nil
	}
	candidates := region.stores
	if !region.isHealthy() {
		candidates = []*store{selectWorstStore(region.stores, region.table)}
	}
	var best []*store
	for _, index := range rand.Perm(len(candidates)) {
		kept := removeStore(region.stores, candidates[index])
		if added := s.selectAdditionalStore(region, kept); added != nil && (best == nil || sumConflicts(append(kept, added)) < sumConflicts(best)) {
			best = append(kept, added)
		}
	}
	if best == nil {
		return nil, fmt.Errorf("every live store has a replica of region %d already", id)
	}
	region.pinEnd = now.Add(pinDuration)
	return s.reserve(newOperator(PurposeForced, newTarget(region, best))), nil
}

// ForceRemoval starts to remove the region's replica on the store. Repair then adds a replica, which is
// therefore a copy of one of the others.
func (s *Scheduler) ForceRemoval(id protocol.RegionID, epoch protocol.Epoch, storeID protocol.NodeID) (*Operator, error) {
	region, err := s.findFreeRegion(id)
	if err != nil {
		return nil, err
	}
	kept := removeStore(region.stores, s.stores[storeID])
	switch {
	case region.Region.Epoch != epoch:
		return nil, fmt.Errorf("region %d has the epoch %d, not %d", id, region.Region.Epoch, epoch)
	case countStores(kept, func(other *store) bool { return (other.isLive() || other.isLeaving()) && !other.isQuarantined(region) }) < ReplicaCount-1:
		return nil, fmt.Errorf("region %d has fewer than %d other replicas that vote", id, ReplicaCount-1)
	}
	return s.reserve(newOperator(PurposeForced, newTarget(region, kept))), nil
}

// ForceLeader starts the transfer of the region's leadership to the store.
func (s *Scheduler) ForceLeader(id protocol.RegionID, storeID protocol.NodeID, now time.Time) (*Operator, error) {
	region, err := s.findFreeRegion(id)
	if err != nil {
		return nil, err
	}
	leader := s.stores[storeID]
	if !slices.Contains(region.stores, leader) {
		return nil, fmt.Errorf("the store has no replica of region %d", id)
	}
	region.pinEnd, region.leaderPinEnd = now.Add(pinDuration), now.Add(pinDuration)
	target := newTargetWithLeader(region, region.stores, leader)
	target.Leader = storeID // Even if the route, which is only a hint, names it already.
	return s.reserve(newOperator(PurposeForced, target)), nil
}

// ForceScatter starts to give the region the stores and the leader that have least of its table.
// It returns nil if the region has them already, or is disputed.
func (s *Scheduler) ForceScatter(id protocol.RegionID) (*Operator, error) {
	region, err := s.findFreeRegion(id)
	if err != nil || region.isDisputed() {
		return nil, err
	}
	current, currentLeader := region.stores, region.leader
	s.assignLoad(region, nil, nil) // The region's own load must not count against its stores.
	stores := s.selectScatteredStores(region, current)
	leader := selectLeader(region, stores, region.table)
	if slices.Contains(stores, currentLeader) && leader != nil &&
		currentLeader.countRegions(leaderLoad, region.table) <= leader.countRegions(leaderLoad, region.table) {
		leader = currentLeader
	}
	s.assignLoad(region, current, currentLeader)
	if leader == currentLeader && slices.Equal(stores, current) {
		return nil, nil
	}
	return s.reserve(newOperator(PurposeForced, newTargetWithLeader(region, stores, leader))), nil
}

// selectScatteredStores replaces as few of current as it can.
func (s *Scheduler) selectScatteredStores(region *region, current []*store) []*store {
	table := region.table
	isLighter := func(candidate, stores []*store) bool {
		return len(candidate) == len(stores) && sumConflicts(candidate) <= sumConflicts(stores) &&
			sumLoads(candidate, replicaLoad, table) < sumLoads(stores, replicaLoad, table)
	}
	home, lightest := findHomeCopyset(current), s.findLightestCopyset(table)
	if home != nil && lightest != nil && lightest.getMeanLoad(table) < home.getMeanLoad(table) {
		if candidate := selectStores(lightest.stores, table); isLighter(candidate, current) {
			return candidate
		}
	}
	stores := current
	for _, removed := range current {
		if candidate := replaceInCopyset(stores, removed, table); isLighter(candidate, stores) {
			stores = candidate
		}
	}
	return stores
}
