package meta

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/protocol"
)

// mergeSyncMarks returns the marks for a store's record. A store that has restarted reports none of a peer that is
// down, so a known mark stays until the peer has reported a later one itself, or has no replicas.
func (s *state) mergeSyncMarks(known, reported map[uint64]uint64) map[uint64]uint64 {
	merged := make(map[uint64]uint64, len(reported))
	for id, mark := range known {
		if nodeID := protocol.NodeID(id); s.fingerprints[nodeID] != 0 && s.nodes[nodeID].GetSyncMarks()[id] < mark {
			merged[id] = mark
		}
	}
	maps.Copy(merged, reported)
	return merged
}

// findLostSyncs also asks the gateways, which know the writes since the last heartbeats of the stores.
func (l *leader) findLostSyncs(ctx context.Context, request *protocol.FindLostSyncsRequest) (*protocol.FindLostSyncsResponse, error) {
	gateways, err := l.callGateways(ctx, &protocol.GatewayCall{SyncMarkNodeId: request.NodeId})
	if err != nil {
		return nil, err
	}
	var marks []uint64
	for _, answer := range gateways.Answers {
		marks = append(marks, answer.SyncMarks...)
	}
	l.state.inspect(func() {
		for _, record := range l.state.nodes {
			marks = append(marks, record.SyncMarks[request.NodeId])
		}
	})
	isFound := slices.ContainsFunc(request.DiskMarks, func(diskMark uint64) bool {
		return slices.ContainsFunc(marks, func(mark uint64) bool { return protocol.SyncMark(mark).FollowsInRun(protocol.SyncMark(diskMark)) })
	})
	return &protocol.FindLostSyncsResponse{
		IsFound: isFound, IsIncomplete: slices.ContainsFunc(gateways.Answers, (*protocol.GatewayAnswer).GetIsMissing), HighestMark: slices.Max(append(marks, 0)),
	}, nil
}
