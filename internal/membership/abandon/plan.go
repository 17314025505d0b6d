package abandon

import (
	"cmp"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
)

// region holds the remaining replicas with one region ID.
type region struct {
	// descriptor is the newest that any of them has applied.
	descriptor *protocol.RegionDescriptor
	// replicas holds those that run, and stoppedNodeIDs the nodes of the others.
	replicas       map[protocol.NodeID]*protocol.ReplicaSummary
	stoppedNodeIDs []protocol.NodeID
	// isMergeUndecided means that the left neighbor may yet take the region over.
	isMergeUndecided bool
}

// inventory is what the remaining nodes have reported. It performs no I/O.
type inventory struct {
	// regions is in key order. It omits each region that a newer descriptor overlaps.
	regions []*region
	// highestEpoch is at least each term and epoch of any replica.
	highestEpoch uint64
	isAbandoned  func(protocol.NodeID) bool
	responses    map[protocol.NodeID]*protocol.ListReplicasResponse
}

func newInventory(responses []*protocol.ListReplicasResponse, isAbandoned func(protocol.NodeID) bool) *inventory {
	result, byID := &inventory{isAbandoned: isAbandoned, responses: map[protocol.NodeID]*protocol.ListReplicasResponse{}}, map[protocol.RegionID]*region{}
	for _, response := range responses {
		result.responses[protocol.NodeID(response.NodeId)] = response
		for _, summary := range response.Replicas {
			id := summary.Region.ID()
			if byID[id] == nil {
				byID[id] = &region{replicas: map[protocol.NodeID]*protocol.ReplicaSummary{}}
			}
			byID[id].addReplica(protocol.NodeID(response.NodeId), summary)
			result.highestEpoch = max(result.highestEpoch, summary.Term, summary.Region.Epoch, summary.ResumeEpoch)
		}
	}
	var table routing.Table
	// Insert refuses a descriptor that overlaps a newer one.
	for _, r := range slices.SortedFunc(maps.Values(byID), func(a, b *region) int { return cmp.Compare(b.descriptor.Epoch, a.descriptor.Epoch) }) {
		if inserted, _ := table.Insert(&protocol.RegionRoute{Region: r.descriptor}); inserted != nil && len(r.replicas) > 0 {
			result.regions = append(result.regions, r)
			if right := byID[protocol.RegionID(r.findMostRecentLog().summary.MergingRegionId)]; right != nil {
				right.isMergeUndecided = true
			}
		}
	}
	slices.SortFunc(result.regions, func(a, b *region) int { return keys.CompareStarts(a.descriptor.Span(), b.descriptor.Span()) })
	return result
}

func (r *region) addReplica(nodeID protocol.NodeID, summary *protocol.ReplicaSummary) {
	if summary.Region.Epoch > r.descriptor.GetEpoch() {
		r.descriptor = summary.Region
	}
	if summary.IsStopped {
		r.stoppedNodeIDs = append(r.stoppedNodeIDs, nodeID)
	} else {
		r.replicas[nodeID] = summary
	}
}

func (r *region) hasReplica(matches func(*protocol.ReplicaSummary) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.replicas)), matches)
}

// isServing is false while the leader counts on a replica that may yet turn out to wait.
func (r *region) isServing() bool {
	return r.hasReplica((*protocol.ReplicaSummary).GetIsActiveLeader) && replication.IsQuorum(r.descriptor, func(member *protocol.Replica) bool {
		summary := r.findSummary(member)
		return summary != nil && !summary.IsRecovering
	})
}

// findSummary returns nil unless the node of member runs that replica, and not an earlier one of the region.
func (r *region) findSummary(member *protocol.Replica) *protocol.ReplicaSummary {
	if summary := r.replicas[member.Node()]; summary.GetRegion().FindReplica(member.Node()).ID() == member.ID() {
		return summary
	}
	return nil
}

// isHaltedFor reports whether no log of the region can change before it resumes at epoch.
func (r *region) isHaltedFor(epoch uint64) bool {
	return r.descriptor.Epoch < epoch && !r.hasReplica(func(summary *protocol.ReplicaSummary) bool { return summary.ResumeEpoch != epoch })
}

// needsResumption is false if the remaining voters form a quorum by themselves. One that has no replica does not count:
// its snapshot may wait for another region to resume, and the first plan must name all that may be lost.
func (v *inventory) needsResumption(r *region) bool {
	if r.hasReplica(func(summary *protocol.ReplicaSummary) bool { return summary.ResumeEpoch > r.descriptor.Epoch }) {
		return true
	}
	// The descriptor that has removed a voter is then only on abandoned nodes, and a restarted replica waits for it.
	isOutdated := slices.ContainsFunc(r.descriptor.Replicas, func(member *protocol.Replica) bool {
		return member.Role != protocol.ReplicaRole_REPLICA_ROLE_LEARNER && v.isRemoved(r, member)
	})
	return (isOutdated || v.hasAbandonedVoter(r)) && !replication.IsQuorum(r.descriptor, func(member *protocol.Replica) bool {
		summary := r.findSummary(member)
		return summary != nil && (!isOutdated || !summary.IsRecovering) &&
			!slices.ContainsFunc(summary.AwaitedNodeIds, func(id uint64) bool { return v.isAbandoned(protocol.NodeID(id)) })
	})
}

// isRemoved reports whether the node of member has destroyed that replica.
func (v *inventory) isRemoved(r *region, member *protocol.Replica) bool {
	return r.findSummary(member) == nil && v.responses[member.Node()].GetMinReplicaIds()[r.descriptor.RegionId] > member.ReplicaId
}

func (v *inventory) hasAbandonedVoter(r *region) bool {
	return slices.ContainsFunc(listVoters(r.descriptor), v.isAbandoned)
}

func listVoters(descriptor *protocol.RegionDescriptor) []protocol.NodeID {
	return routing.NewRegion(&protocol.RegionRoute{Region: descriptor}).Voters
}

// mayLoseWrites reports whether a quorum can have committed an entry without any replica that is known to have kept its log.
func (v *inventory) mayLoseWrites(r *region, areDisksCurrent bool) bool {
	isUnproven := func(member *protocol.Replica) bool {
		if summary := r.findSummary(member); summary != nil {
			return summary.IsRecovering && !areDisksCurrent
		}
		// A current disk without the replica and its tombstone has never had it.
		node, regionID := v.responses[member.Node()], r.descriptor.RegionId
		return node == nil || slices.Contains(r.stoppedNodeIDs, member.Node()) || v.isRemoved(r, member) ||
			regionID < node.LostRegionIdLimit && !areDisksCurrent
	}
	descriptors := append([]*protocol.RegionDescriptor{r.descriptor}, r.findMostRecentLog().summary.PendingRegions...)
	return slices.ContainsFunc(descriptors, func(descriptor *protocol.RegionDescriptor) bool { return replication.IsQuorum(descriptor, isUnproven) })
}

type nodeReplica struct {
	nodeID  protocol.NodeID
	summary *protocol.ReplicaSummary
}

// findMostRecentLog uses Raft's order. Of equal logs it takes the one that is applied furthest, which is still a member.
func (r *region) findMostRecentLog() (best nodeReplica) {
	for nodeID, summary := range r.replicas {
		if cmp.Or(
			cmp.Compare(summary.LastTerm, best.summary.GetLastTerm()), cmp.Compare(summary.LastIndex, best.summary.GetLastIndex()),
			cmp.Compare(summary.Region.Epoch, best.summary.GetRegion().GetEpoch()), cmp.Compare(nodeID, best.nodeID),
		) > 0 {
			best = nodeReplica{nodeID, summary}
		}
	}
	return best
}

// planResumption returns the node whose log the region continues, and its request.
func (r *region) planResumption() (protocol.NodeID, *protocol.Resumption) {
	source := r.findMostRecentLog()
	resumption := &protocol.Resumption{RegionId: r.descriptor.RegionId, LastTerm: source.summary.LastTerm, LastIndex: source.summary.LastIndex}
	for nodeID, summary := range r.replicas {
		resumption.ReplicaIds = append(resumption.ReplicaIds, summary.Region.FindReplica(nodeID).ReplicaId)
	}
	return source.nodeID, resumption
}

// findUncoveredSpans returns the key ranges of which no node runs a current replica.
func (v *inventory) findUncoveredSpans() []keys.Span {
	return keys.NewSpanSet(keys.FullSpan()).Subtract(keys.NewSpanSet(listSpans(v.regions)...)).Spans()
}

func listSpans(regions []*region) (spans []keys.Span) {
	for _, r := range regions {
		spans = append(spans, r.descriptor.Span())
	}
	return spans
}

// widenToTables returns the key ranges of the tables that overlap spans.
func widenToTables(spans []keys.Span) []keys.Span {
	var tables []keys.Span
	for _, span := range spans {
		if span.Start = span.Start[:min(len(span.Start), keys.TablePrefixLength)]; len(span.End) > keys.TablePrefixLength {
			span.End = keys.TableSpan(keys.DecodeTableID(span.End)).End
		}
		tables = append(tables, span)
	}
	return keys.NewSpanSet(tables...).Spans()
}
