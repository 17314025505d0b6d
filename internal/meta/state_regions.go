package meta

import (
	"bytes"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// firstRegionID is the ID of the region that starts at keys.Min, and of the meta group in its own host.
const firstRegionID protocol.RegionID = 1

func newFirstDescriptor(nodeIDs []protocol.NodeID) *protocol.RegionDescriptor {
	descriptor := &protocol.RegionDescriptor{
		RegionId: uint64(firstRegionID), StartKey: keys.Min, EndKey: keys.Max, Epoch: 1, NextReplicaId: uint64(len(nodeIDs) + 1),
	}
	for i, id := range nodeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{ReplicaId: uint64(i + 1), NodeId: uint64(id)})
	}
	return descriptor
}

func (s *state) hasRegions() bool { return s.cluster.LastRegionId != 0 }

// getOriginID returns the origin_id of all regions, or nil if the routing table is empty.
func (s *state) getOriginID() *uint64 {
	if _, record, exists := s.regionsByVersion.Min(); exists {
		return new(record.Status.Route.Region.OriginId)
	}
	return nil
}

func (s *state) applyFirstRegion(descriptor *protocol.RegionDescriptor) {
	if !s.hasRegions() {
		s.cluster.LastRegionId = descriptor.RegionId
		s.updateRegion(&protocol.RegionStatus{Route: &protocol.RegionRoute{Region: descriptor}}, nil)
	}
}

func (s *state) applyRegionUpdates(command *protocol.UpdateRegionsCommand) {
	// In key order, a parent narrows before its children arrive, and so keeps its record.
	slices.SortStableFunc(command.Regions, func(a, b *protocol.RegionStatus) int {
		return bytes.Compare(a.GetRoute().GetRegion().GetStartKey(), b.GetRoute().GetRegion().GetStartKey())
	})
	for _, status := range command.Regions {
		s.updateRegion(status, command)
	}
}

// updateRegion records status, except for what the routing table has a more recent value of. command may be nil.
func (s *state) updateRegion(status *protocol.RegionStatus, command *protocol.UpdateRegionsCommand) {
	descriptor := status.GetRoute().GetRegion()
	if originID := s.getOriginID(); originID != nil && *originID != descriptor.GetOriginId() {
		return
	}
	known := s.regions[descriptor.ID()]
	record := &protocol.RegionRecord{Version: known.GetVersion(), MergeHoldEnd: max(known.GetMergeHoldEnd(), command.GetMergeHoldEnd())}
	region, removed := s.table.Insert(status.Route)
	if region != nil {
		s.countChanges(known, region, removed)
		record.Version = s.allocateVersion()
		s.routeChanges.Fire()
	} else if region = s.findRegion(descriptor.ID()); region == nil {
		return
	}
	for _, other := range removed {
		if other.ID != region.ID {
			s.unindexRegion(s.regions[other.ID])
			s.scheduler.RemoveRegion(other.ID)
			s.writer.delete(regionRecord, uint64(other.ID))
		}
	}
	record.Status = &protocol.RegionStatus{Route: region.Route, SizeBytes: status.SizeBytes}
	if known != nil {
		s.unindexRegion(known)
		if descriptor.Epoch < uint64(region.Epoch) {
			record.Status.SizeBytes = known.Status.SizeBytes
		}
	}
	s.indexRegion(region, record)
	s.writer.put(regionRecord, uint64(region.ID), record)
}

// countChanges counts the changes that lead from known, which may be nil, and removed to region.
func (s *state) countChanges(known *protocol.RegionRecord, region *routing.Region, removed []*routing.Region) {
	counts := s.cluster.ChangeCounts
	// A child that is reported before its parent removes it. The split counts when the parent returns.
	hasRemovedParent := false
	for _, other := range removed {
		if other.ID != region.ID && !region.Span.ContainsKey(other.Span.Start) {
			hasRemovedParent = hasRemovedParent || other.ID != firstRegionID
			s.removedParents[other.ID] = true
		} else if other.ID != region.ID {
			counts.MergeCount++
			s.rememberChange(&protocol.CompletedChange{Kind: "merge", RegionId: uint64(region.ID), Key: other.Span.Start})
		}
	}
	if known == nil {
		if region.ID != firstRegionID && !hasRemovedParent {
			counts.SplitCount++
		}
		// Only the child starts at the split key.
		if region.ID != firstRegionID && !s.removedParents[region.ID] {
			s.rememberChange(&protocol.CompletedChange{Kind: "split", RegionId: uint64(region.ID), Key: region.Span.Start})
		}
		delete(s.removedParents, region.ID)
		return
	}
	before, after := listSettledVoters(known.Status.Route.Region), listSettledVoters(region.Route.Region)
	if source, target := findAbsent(before, after), findAbsent(after, before); len(before) == len(after) && target != 0 {
		counts.MoveCount++
		s.rememberChange(&protocol.CompletedChange{
			Kind: "move", RegionId: uint64(region.ID), Key: region.Span.Start, SourceNodeId: uint64(source), TargetNodeId: uint64(target),
		})
	}
}

// findAbsent returns the first of ids that is not in others, or 0.
func findAbsent(ids, others []protocol.NodeID) protocol.NodeID {
	for _, id := range ids {
		if !slices.Contains(others, id) {
			return id
		}
	}
	return 0
}

// listSettledVoters returns the stores of the voters that the last completed membership change left.
func listSettledVoters(descriptor *protocol.RegionDescriptor) []protocol.NodeID {
	var ids []protocol.NodeID
	for _, replica := range descriptor.Replicas {
		if replica.Role == protocol.ReplicaRole_REPLICA_ROLE_VOTER || replica.Role == protocol.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER {
			ids = append(ids, replica.Node())
		}
	}
	return ids
}

func (s *state) indexRegion(region *routing.Region, record *protocol.RegionRecord) {
	s.regions[region.ID] = record
	s.regionsByVersion.Set(record.Version, record)
	for _, replica := range region.Route.Region.Replicas {
		s.fingerprints[replica.Node()] += region.Route.Region.Fingerprint()
	}
	s.countRoute(record.Status.Route, 1)
	info := placement.RegionInfo{Region: region, SizeBytes: record.Status.SizeBytes, MergeHoldEnd: time.Unix(record.MergeHoldEnd, 0)}
	s.scheduler.SetRegion(info, time.Now())
}

func (s *state) unindexRegion(record *protocol.RegionRecord) {
	descriptor := record.Status.Route.Region
	delete(s.regions, descriptor.ID())
	s.regionsByVersion.Delete(record.Version)
	for _, replica := range descriptor.Replicas {
		s.fingerprints[replica.Node()] -= descriptor.Fingerprint()
	}
	s.countRoute(record.Status.Route, -1)
}

func (s *state) countRoute(route *protocol.RegionRoute, change int) {
	s.leaderCounts[protocol.NodeID(route.LeaderNodeId)] += change
	for _, id := range listSettledVoters(route.Region) {
		s.voterCounts[id] += change
	}
}

// findRegion returns the region with the ID, or nil.
func (s *state) findRegion(id protocol.RegionID) *routing.Region {
	if record := s.regions[id]; record != nil {
		return s.table.FindEndingAt(record.Status.Route.Region.EndKey)
	}
	return nil
}

// findBootstrapRegion returns the first region's descriptor if the node is to create a replica of it.
func (s *state) findBootstrapRegion(id protocol.NodeID) *protocol.RegionDescriptor {
	descriptor := s.regions[firstRegionID].GetStatus().GetRoute().GetRegion()
	if descriptor.GetEpoch() != 1 || descriptor.FindReplica(id) == nil {
		return nil
	}
	return descriptor
}
