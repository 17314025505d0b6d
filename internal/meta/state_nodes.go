package meta

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tessel/internal/membership"
	"tessel/internal/meta/oracle"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
)

// lostCounterMargin is assumed to exceed the region IDs and versions that a lost state had used.
const lostCounterMargin = 1 << 30

// skipLostValues returns where a counter continues after a loss of state. With the margin alone, two starts
// from one old disk would continue at the same value.
func skipLostValues(counter, nowMicroseconds uint64) uint64 {
	return max(counter+lostCounterMargin, nowMicroseconds)
}

// endpoint is what only one node can have at a time.
type endpoint struct {
	address string
	// gatewayName and listener tell apart gateways, which need not advertise a unique address.
	gatewayName, listener string
}

func getEndpoint(node *protocol.Node) endpoint {
	if node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
		return endpoint{address: node.Address, gatewayName: node.Name, listener: node.Listener}
	}
	return endpoint{address: node.Address}
}

// applyHeartbeat registers or renews a node. A node that was replaced may return: its successor
// may have been started on the wrong directory, and the old disk may hold the only copy of a region.
func (s *state) applyHeartbeat(request *protocol.HeartbeatRequest) protocol.HeartbeatVerdict {
	id := request.Node.ID()
	known := s.nodes[id]
	if request.ClusterId != 0 && request.ClusterId != s.cluster.ClusterId {
		return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_WRONG_CLUSTER
	}
	if !s.supportsActiveVersion(request.Node) {
		return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_OLD_BINARY
	}
	if verdict := s.checkAbandonments(request); verdict != protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ACCEPTED {
		return verdict
	}
	if request.DiskCounter < known.GetDiskCounter() {
		return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_OLD_DISK
	}
	s.applySnapshotCopy(request)
	// A node raises its counter only after the last one was recorded. So this group has lost state:
	// its only node, or all of them, returned with old disks. The stores will report their regions again.
	hasLostState := request.DiskCounter > known.GetDiskCounter()+1 && request.Node.Role == protocol.NodeRole_NODE_ROLE_STORE
	if hasLostState {
		s.cluster.LastRegionId = skipLostValues(s.cluster.LastRegionId, request.ReceiveTimeMicroseconds)
		s.cluster.LastVersion = skipLostValues(s.cluster.LastVersion, request.ReceiveTimeMicroseconds)
	}
	// Gateways on cloned machines can share an endpoint. So only a gateway's first heartbeat replaces
	// another, which holds the safe point until its lease ends, and returns with its next heartbeat.
	isGateway := request.Node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY
	if previousID, ok := s.endpoints[getEndpoint(request.Node)]; ok && previousID != id && (!isGateway || known == nil) {
		s.updateNode(previousID, func(record *protocol.NodeRecord) {
			record.Node.IsLive, record.Node.IsReplaced, record.IsDown = false, true, !isGateway
		})
	}
	if isGateway {
		request.Node.GatewayIndex, request.Node.OwnerWeightExponent = s.chooseGatewayIndex(request.Node), known.GetNode().GetOwnerWeightExponent()
	}
	request.Node.IsLive, request.Node.IsReplaced, request.Node.Mode = true, false, known.GetNode().GetMode()
	modeChange := known.GetModeChange()
	if request.ModeChange.GetTimestamp() > modeChange.GetTimestamp() {
		modeChange, request.Node.Mode = request.ModeChange, request.ModeChange.Mode
	}
	s.saveNode(&protocol.NodeRecord{
		Node: request.Node, DiskCounter: request.DiskCounter, HeldTimestamp: request.HeldTimestamp, Copyset: known.GetCopyset(),
		IsCounterUnverified: request.IsJoining && (hasLostState || known.GetIsCounterUnverified()), IsCatchingUp: request.IsCatchingUp,
		ModeChange: modeChange, ReservationCount: s.cluster.ReservationCount,
	})
	return protocol.HeartbeatVerdict_HEARTBEAT_VERDICT_ACCEPTED
}

func (s *state) applyNodeUpdates(command *protocol.UpdateNodesCommand) {
	for _, id := range command.SilentNodeIds {
		s.updateNode(protocol.NodeID(id), func(record *protocol.NodeRecord) {
			record.Node.IsLive, record.SilenceTimestamp = false, s.cluster.TimestampLimit
		})
	}
	for _, id := range command.DownNodeIds {
		s.updateNode(protocol.NodeID(id), func(record *protocol.NodeRecord) { record.IsDown = !record.Node.IsLive })
	}
	for _, id := range slices.Sorted(maps.Keys(command.Copysets)) {
		s.updateNode(protocol.NodeID(id), func(record *protocol.NodeRecord) { record.Copyset = command.Copysets[id] })
	}
	for _, id := range slices.Sorted(maps.Keys(command.OwnerWeightExponents)) {
		s.updateNode(protocol.NodeID(id), func(record *protocol.NodeRecord) { record.Node.OwnerWeightExponent = command.OwnerWeightExponents[id] })
	}
}

// updateNode calls change with a copy of the node's record, if it has one, and saves the copy.
func (s *state) updateNode(id protocol.NodeID, change func(*protocol.NodeRecord)) {
	if known := s.nodes[id]; known != nil {
		record := proto.CloneOf(known)
		change(record)
		s.saveNode(record)
	}
}

// saveNode replaces a node's record. The record of a gateway that is down is deleted, which ends
// its hold on the safe point. Those of other nodes stay, with their disk counters.
func (s *state) saveNode(record *protocol.NodeRecord) {
	id := record.Node.ID()
	known := s.nodes[id]
	if known != nil && s.endpoints[getEndpoint(known.Node)] == id {
		delete(s.endpoints, getEndpoint(known.Node))
	}
	s.lostGateways.recordNode(record)
	if record.IsDown && record.Node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
		delete(s.nodes, id)
		delete(s.gateways, id)
		s.writer.delete(nodeRecord, uint64(id))
		return
	}
	if record.Version = known.GetVersion(); !proto.Equal(known.GetNode(), record.Node) {
		s.storesByVersion.Delete(record.Version)
		record.Version = s.allocateVersion()
		s.nodeChanges.Fire()
	}
	s.indexNode(record)
	s.writer.put(nodeRecord, uint64(id), record)
}

func (s *state) indexNode(record *protocol.NodeRecord) {
	node := record.Node
	s.nodes[node.ID()] = record
	if !node.IsReplaced {
		s.endpoints[getEndpoint(node)] = node.ID()
	}
	s.owners.RecordNode(node)
	switch node.Role {
	case protocol.NodeRole_NODE_ROLE_META:
		s.peerAddresses.Store(node.ID(), node.Address)
	case protocol.NodeRole_NODE_ROLE_STORE:
		s.storesByVersion.Set(record.Version, node)
		s.scheduler.SetStore(describeStore(record))
		s.scheduler.SetQuarantines(node)
	case protocol.NodeRole_NODE_ROLE_GATEWAY:
		s.gateways[node.ID()] = node
	}
}

func describeStore(record *protocol.NodeRecord) placement.StoreInfo {
	info := placement.StoreInfo{ID: record.Node.ID(), Zone: record.Node.Zone, Copyset: placement.CopysetID(record.Copyset)}
	info.Machine = record.Node.GetMachineName()
	info.IsDiskFull, info.IsCatchingUp, info.CoreCount = record.Node.IsDiskFull, record.IsCatchingUp, int(record.Node.CoreCount)
	isDecommissioning := record.Node.Mode == protocol.StoreMode_STORE_MODE_DECOMMISSION
	switch {
	case record.IsDown, isDecommissioning && !record.Node.IsLive:
		info.State, info.MayReturn = placement.StoreDown, !isDecommissioning && !record.Node.IsReplaced
	case isDecommissioning:
		info.State = placement.StoreDecommissioning
	case record.Node.IsActive():
		info.State = placement.StoreLive
	case record.Node.IsLive:
		info.State = placement.StoreDraining
	}
	return info
}

// raiseTimestampLimit omits from the silence of each node the time that the oracle skips, in a clock jump or without a leader.
func (s *state) raiseTimestampLimit(limit uint64) {
	if expectedLimit := uint64(protocol.Timestamp(s.cluster.TimestampLimit).Add(oracle.ReservationWindow)); limit > expectedLimit {
		s.recordClockGap(expectedLimit, limit)
		for id, record := range s.nodes {
			if record.SilenceTimestamp != 0 && !record.IsDown {
				record.SilenceTimestamp += limit - expectedLimit
				s.writer.put(nodeRecord, uint64(id), record)
			}
		}
	}
	s.cluster.TimestampLimit = max(s.cluster.TimestampLimit, limit)
	s.cluster.ReservationCount++
}

// listSilences returns by how long the heartbeats of nodes are overdue. The state is locked.
func (s *state) listSilences() map[protocol.NodeID]time.Duration {
	silences := map[protocol.NodeID]time.Duration{}
	for id, record := range s.nodes {
		interval := membership.GetHeartbeatInterval(record.Node.Role, s.storesByVersion.Len())
		silence := time.Duration(s.cluster.ReservationCount-record.ReservationCount)*oracle.ReservationInterval - 2*interval
		if silence > 0 && record.ReservationCount != 0 {
			silences[id] = silence
		}
	}
	return silences
}
