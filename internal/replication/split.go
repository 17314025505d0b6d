package replication

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// splitTerm is the first term of a new region. The split entry names its leader, so it needs no election.
const splitTerm = initialTerm + 1

// SplitPoint describes one new region of a split.
type SplitPoint struct {
	// Key is the new region's start key.
	Key      keys.Key
	RegionID protocol.RegionID
	// SizeBytes is the new region's approximate size. If it is 0 in all points, the size is divided evenly.
	SizeBytes int64
}

// Split cuts a region that this node leads at ascending points, in one log entry. The leftmost part
// keeps the region's ID. This node leads all parts. It returns their descriptors in key order. Points with IDs
// that may have been used before must have passed CheckNewRegionIDs.
//
// measuredSizeBytes is the region's size when the points' sizes were measured. Later growth counts toward the
// last part, where increasing keys and the remaining rows of a large transaction arrive. Later garbage
// collection shrinks all parts in proportion.
func (h *Host) Split(
	ctx context.Context, regionID protocol.RegionID, epoch protocol.Epoch, points []SplitPoint, measuredSizeBytes int64,
) ([]*protocol.RegionDescriptor, error) {
	r := h.GetReplica(regionID)
	if r == nil {
		return nil, newNotFoundError(regionID)
	}
	region := r.Region()
	if protocol.Epoch(region.Epoch) != epoch {
		return nil, newStaleEpochError(region, epoch)
	} else if len(points) == 0 {
		return nil, fmt.Errorf("split of region %d has no points", regionID)
	}
	command := &protocol.AdminCommand{Kind: commandSplit, Epoch: region.Epoch, LeaderReplicaId: uint64(r.replicaID), MeasuredSize: measuredSizeBytes}
	hasSizes := slices.ContainsFunc(points, func(point SplitPoint) bool { return point.SizeBytes != 0 })
	last := newNextDescriptor(region)
	for _, point := range points {
		if !last.Span().ContainsKey(point.Key) || bytes.Equal(point.Key, last.StartKey) {
			return nil, fmt.Errorf("split key %s is not inside %s", keys.Format(point.Key), last.Span())
		} else if point.RegionID == 0 || h.hasSeenRegion(point.RegionID) {
			return nil, fmt.Errorf("split of region %d cannot create region %d", regionID, point.RegionID)
		}
		next := last.CloneVT()
		last.EndKey, next.StartKey, next.RegionId = point.Key, point.Key, uint64(point.RegionID)
		command.Regions, last = append(command.Regions, last), next
		if hasSizes {
			command.Sizes = append(command.Sizes, point.SizeBytes)
		}
	}
	command.Regions = append(command.Regions, last)
	if err := h.proposeAdminCommand(ctx, regionID, command); err != nil {
		return nil, err
	}
	return command.Regions, nil
}

func (a *applier) applySplit(command *protocol.AdminCommand) {
	r, h := a.replica, a.replica.host
	machines, err := r.machine.Split(&a.batch, command.Regions)
	mustSucceed(err, "split the state machine")
	a.batch.Attributes.MachineState = nil
	evenSize := a.batch.Attributes.SizeBytes / int64(len(command.Regions))
	if len(command.Sizes) > 0 {
		command.Sizes[len(command.Sizes)-1] += max(a.batch.Attributes.SizeBytes-command.MeasuredSize, 0)
	}
	if sizeBytes := a.batch.Attributes.SizeBytes; sizeBytes < command.MeasuredSize {
		for i, measured := range command.Sizes {
			command.Sizes[i] = int64(float64(measured) * float64(sizeBytes) / float64(command.MeasuredSize))
		}
	}
	var children []*Replica
	for i, region := range command.Regions[1:] {
		attributes := a.batch.Attributes
		if attributes.SizeBytes = evenSize; len(command.Sizes) > 0 {
			attributes.SizeBytes = command.Sizes[i]
		}
		a.batch.Attributes.SizeBytes = max(a.batch.Attributes.SizeBytes-attributes.SizeBytes, 0)
		if r.replicaID < h.index.getMinReplicaID(region.ID()) || h.GetReplica(region.ID()) != nil {
			// This replica came from a delayed snapshot, after the child had been created and removed here. Or
			// the ID is a reused one. Either way the child owns the rows: a quorum passed CheckNewRegionIDs.
			mustSucceed(machines[i].Discard(), "discard the state machine")
			h.clearData(a.batch.Batch, a.batch.Batch, region.Span())
			continue
		}
		children = append(children, a.createChild(region, attributes, machines[i], command.LeaderReplicaId))
	}
	state := &protocol.RegionState{Region: command.Regions[0]}
	a.commitState(state, func() {
		for _, child := range children {
			child.machine.Publish()
			child.reads.SplitFrom(&r.reads.State)
		}
		h.index.update(func() {
			r.setStateLocked(state)
			for _, child := range children {
				h.index.addLocked(child)
			}
		})
	})
	for _, child := range children {
		child.start()
	}
}

func (a *applier) createChild(
	region *protocol.RegionDescriptor, attributes Attributes, machine RegionMachine, leaderID uint64,
) *Replica {
	r := a.replica
	stored := newInitialReplica(region, attributes, &protocol.VoteState{ReplicaId: uint64(r.replicaID), Term: splitTerm, Vote: leaderID})
	// If the split preceded this node's restart, the child may have existed on a disk state that was lost.
	stored.vote.Recovery = r.deriveChildRecoveryState(region.ID(), a.entries[0].position)
	stored.writeTo(a.batch.Batch)
	mayHaveExisted := stored.vote.Recovery != nil
	isDesignated := uint64(r.replicaID) == leaderID && !mayHaveExisted
	if isDesignated {
		stored.vote = &protocol.VoteState{ReplicaId: leaderID, Term: splitTerm - 1}
	}
	child := r.host.newReplica(stored, machine)
	switch {
	case mayHaveExisted:
		// The reports of its recovery name the leader.
	case isDesignated:
		// Raft campaigns for splitTerm, and replaceDesignatedVote supplies the votes.
		child.election.isDesignated = true
		child.inbox.pushEnvelope(envelope{message: child.newLocalMessage(raftpb.MsgTimeoutNow, leaderID, splitTerm-1)})
	default:
		// The response makes the leader repeat an append that arrived before this replica existed.
		child.inbox.pushEnvelope(envelope{message: child.newLocalMessage(raftpb.MsgHeartbeat, leaderID, splitTerm)})
	}
	child.postponeCampaignLocked(electionTicks)
	return child
}

// replaceDesignatedVote turns the designated leader's vote request into the vote that the split entry
// has cast. The vote is delivered after a sync, so a replica that applies the split again after a
// crash has never acted as the leader.
func (r *Replica) replaceDesignatedVote(request *raftpb.Message) *raftpb.Message {
	if r.election.isDesignated && request.GetTerm() == splitTerm {
		return r.newLocalMessage(raftpb.MsgVoteResp, request.GetTo(), splitTerm)
	}
	return request
}
