package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/storage"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	peerPollTimeout     = 500 * time.Millisecond
	peerPollInterval    = 50 * time.Millisecond
	waitLogInterval     = 5 * time.Second
	groupRepairInterval = 250 * time.Millisecond
)

// makeInitialGroupKey returns the key of the group's first descriptor on the nodes that are in it.
func makeInitialGroupKey() []byte { return []byte{storage.NodeLocalPrefix, 'g'} }

// resolvePeer prefers a polled address, because the state gets a new one only once the group has a leader.
func (s *Service) resolvePeer(id protocol.NodeID) (string, bool) {
	for _, addresses := range []*sync.Map{&s.polledAddresses, &s.peerAddresses} {
		if address, ok := addresses.Load(id); ok {
			return address.(string), true
		}
	}
	return "", false
}

// getPeerStatus reads the engine directly, because peers ask before this node has started its replica.
func (s *Service) getPeerStatus(_ context.Context, request *protocol.GetMetaPeerStatusRequest) (*protocol.GetMetaPeerStatusResponse, error) {
	s.polledAddresses.Store(request.Sender.ID(), request.Sender.GetAddress())
	group, sender := &protocol.RegionDescriptor{}, &protocol.NodeRecord{}
	db := s.config.Engine.DB
	hasGroup, groupErr := storage.ReadRecord(db, makeInitialGroupKey(), group)
	hasState, stateErr := storage.ReadRecord(db, encodeRecordKey(clusterRecord, 0), &protocol.ClusterRecord{})
	_, senderErr := storage.ReadRecord(db, encodeRecordKey(nodeRecord, request.Sender.GetNodeId()), sender)
	response := &protocol.GetMetaPeerStatusResponse{NodeId: s.config.Node.NodeId, HasState: hasState, RecordedDiskCounter: sender.DiskCounter}
	_, recorded, incarnationErr := replication.ReadIncarnations(s.config.Engine, request.Sender.ID())
	response.RecordedIncarnation, response.IsStateCurrent = recorded, s.isStateCurrent()
	response.ClusterId = s.config.Client.Identity.GetClusterID()
	if s.serving.Load() != nil {
		response.GroupAddresses = s.config.Addresses
	}
	response.AdmitsSender = slices.Contains(response.GroupAddresses, request.Sender.GetAddress())
	if hasGroup {
		response.InitialGroup = group
	}
	return response, errors.Join(groupErr, stateErr, senderErr, incarnationErr)
}

// peerCall returns the status of the node at Config.Addresses[index].
type peerCall func(ctx context.Context, index int) (*protocol.GetMetaPeerStatusResponse, error)

func (s *Service) newPeerCall(client *transport.Client) peerCall {
	return func(ctx context.Context, index int) (*protocol.GetMetaPeerStatusResponse, error) {
		return protocol.GetMetaPeerStatus.Call(ctx, client, s.config.Addresses[index], &protocol.GetMetaPeerStatusRequest{Sender: s.config.Node})
	}
}

// pollPeers returns the status of the meta nodes that answer, this one included, and the addresses of the others.
func (s *Service) pollPeers(ctx context.Context, call peerCall) (statuses []*protocol.GetMetaPeerStatusResponse, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	responses := make([]*protocol.GetMetaPeerStatusResponse, len(s.config.Addresses))
	var calls sync.WaitGroup
	for i := range responses {
		calls.Go(func() { responses[i], _ = call(ctx, i) })
	}
	calls.Wait()
	for i, response := range responses {
		if response == nil {
			silent = append(silent, s.config.Addresses[i])
			continue
		}
		s.polledAddresses.Store(protocol.NodeID(response.NodeId), s.config.Addresses[i])
		statuses = append(statuses, response)
	}
	return statuses, silent
}

// joinGroup waits until this node may start its replica. It returns the group's first descriptor if
// the node is in it.
func (s *Service) joinGroup(ctx context.Context) (*protocol.RegionDescriptor, error) {
	incarnation, _, err := replication.ReadIncarnations(s.config.Engine, s.config.Node.ID())
	if err != nil {
		return nil, err
	}
	discovery := s.newClusterDiscovery()
	defer discovery.close()
	for lastLogTime := time.Now(); ; {
		voters, err := s.readVoters()
		if err != nil {
			return nil, err
		}
		statuses, silent := discovery.pollPeers(ctx, voters)
		var nodeIDs []protocol.NodeID
		var initialGroup *protocol.RegionDescriptor
		groupExists := false
		for _, status := range statuses {
			if status.RecordedDiskCounter > s.config.DiskCounter || status.RecordedIncarnation > incarnation {
				return nil, membership.ErrOldDisk
			}
			if status.InitialGroup.FindReplica(s.config.Node.ID()) != nil {
				initialGroup = status.InitialGroup
			}
			groupExists = groupExists || status.HasState || status.InitialGroup != nil
			if id := protocol.NodeID(status.NodeId); !slices.Contains(nodeIDs, id) {
				nodeIDs = append(nodeIDs, id)
			}
		}
		if !groupExists && len(nodeIDs) < len(statuses) {
			return nil, fmt.Errorf("two of the addresses to join, %v, reach the same meta node", s.config.Addresses)
		}
		// One silent node may hold the only trace of an existing group, so a new one needs all.
		if !groupExists && len(silent) == 0 && s.config.Node.Address == slices.Min(s.config.Addresses) {
			initialGroup, groupExists = newFirstDescriptor(nodeIDs), true
		}
		isAdmitted := s.config.Client.Identity.GetClusterID() != 0 || initialGroup != nil || len(voters) > 0
		if hasQuorum, err := s.hasStartQuorum(ctx, voters, nodeIDs); err != nil {
			return nil, err
		} else if groupExists && hasQuorum && isAdmitted {
			return initialGroup, s.saveInitialGroup(initialGroup)
		}
		if time.Since(lastLogTime) >= waitLogInterval {
			lastLogTime = time.Now()
			if groupExists && !isAdmitted {
				s.config.Logger.Info("waiting for a meta leader whose --join has this node's address", "silent_addresses", silent)
			} else {
				s.config.Logger.Info("waiting for other meta nodes", "addresses", silent)
			}
		}
		if !timeutil.Sleep(ctx, peerPollInterval) {
			return nil, ctx.Err()
		}
	}
}

func (s *Service) saveInitialGroup(group *protocol.RegionDescriptor) error {
	if group == nil {
		return nil
	}
	value, err := group.MarshalVT()
	if err != nil {
		return err
	}
	return s.config.Engine.Set(makeInitialGroupKey(), value, pebble.Sync)
}

// groupRepairer changes the members of the meta group.
type groupRepairer struct {
	*term
	resolvePeer func(protocol.NodeID) (string, bool)
}

// runGroupRepair gives a replica of the meta group to each registered meta node that has none.
func (r *groupRepairer) runGroupRepair() {
	for timeutil.Sleep(r.ctx, groupRepairInterval) {
		group := r.replica.Region()
		source, target := r.planGroupRepair(group)
		if source != 0 || target != 0 || group.HasUnfinishedChange() {
			r.config.Logger.Info("changing the members of the meta group", "removed_node_id", source, "added_node_id", target)
			_, err := r.host.MoveReplica(r.ctx, firstRegionID, source, target)
			r.logFailure("change the members of its group", err)
		}
	}
}

// planGroupRepair returns a live meta node that is no member, or 0, and the member that it replaces, or 0.
// A group with more members than addresses also removes one that has lost its address.
func (r *groupRepairer) planGroupRepair(group *protocol.RegionDescriptor) (source, target protocol.NodeID) {
	if group.HasUnfinishedChange() {
		return 0, 0
	}
	r.state.mutex.Lock()
	defer r.state.mutex.Unlock()
	var replaced protocol.NodeID
	for _, member := range group.Replicas {
		if member.Node() != r.config.Node.ID() && r.state.nodes[member.Node()].GetNode().GetIsReplaced() {
			replaced = member.Node()
		}
	}
	for _, address := range r.config.Addresses {
		node := r.state.nodes[r.state.endpoints[endpoint{address: address}]].GetNode()
		if !node.GetIsLive() || node.Role != protocol.NodeRole_NODE_ROLE_META || group.FindReplica(node.ID()) != nil {
			continue
		}
		for _, member := range group.Replicas {
			memberAddress, isKnown := r.resolvePeer(member.Node())
			if member.Node() != r.config.Node.ID() && (memberAddress == address || !isKnown || !slices.Contains(r.config.Addresses, memberAddress)) {
				return member.Node(), node.ID()
			}
		}
		return replaced, node.ID()
	}
	if len(group.Replicas) > len(r.config.Addresses) {
		return replaced, 0
	}
	return 0, 0
}

// IsVoter reports whether this node counts in the group's quorums and knows its leader.
func (s *Service) IsVoter() bool {
	replica := s.host.GetReplica(firstRegionID)
	if replica == nil {
		return false
	}
	status := replica.Status()
	return !status.IsRecovering && status.LeaderNodeID != 0 && slices.Contains(listSettledVoters(status.Region), s.config.Node.ID())
}

// HandOverLeadership makes another member lead the group, if this node does and another can.
func (s *Service) HandOverLeadership(ctx context.Context) {
	replica := s.host.GetReplica(firstRegionID)
	if replica == nil {
		return
	}
	for _, member := range replica.Region().Replicas {
		if member.Node() != s.config.Node.ID() && replica.Status().IsLeader {
			if err := s.host.TransferLeader(ctx, firstRegionID, member.Node()); err != nil {
				s.config.Logger.Info("cannot hand over the leadership of the meta group", "error", err)
			}
		}
	}
}
