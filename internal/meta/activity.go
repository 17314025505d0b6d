package meta

import (
	"context"
	"slices"
	"time"

	"tessel/internal/protocol"
)

// recentChangeCount is the number of completed changes that a meta node remembers. They are not stored.
const recentChangeCount = 256

// rememberChange dates change with this node's clock.
func (s *state) rememberChange(change *protocol.CompletedChange) {
	change.UnixMilliseconds = time.Now().UnixMilli()
	s.recentChanges = append(s.recentChanges[max(len(s.recentChanges)-recentChangeCount+1, 0):], change)
}

func (r *registry) getClusterActivity(context.Context, *protocol.GetClusterActivityRequest) (*protocol.GetClusterActivityResponse, error) {
	response := &protocol.GetClusterActivityResponse{UnixMilliseconds: time.Now().UnixMilli()}
	r.state.inspect(func() {
		response.RecentChanges = slices.Clone(r.state.recentChanges)
		for id, record := range r.state.nodes {
			if activity := r.liveness.findLast(id).activity; activity != nil && record.Node.IsLive {
				response.Stores = append(response.Stores, activity)
			}
		}
		// A store that is down cannot have caught up, so its lag outlasts the leaders that reported it.
		reportedLags, lastKnown := protocol.MergeFollowerLags(response.Stores), &protocol.StoreActivity{}
		for id, record := range r.state.nodes {
			if last := r.liveness.findLast(id); last.lag != nil && !record.Node.IsLive && reportedLags[id] == nil && r.state.fingerprints[id] != 0 {
				lastKnown.FollowerLags = append(lastKnown.FollowerLags, &protocol.FollowerLag{
					NodeId: uint64(id), RegionCount: last.lag.RegionCount, LagSeconds: last.lag.LagSeconds + time.Since(last.lagTime).Seconds(),
				})
			}
		}
		response.Stores = append(response.Stores, lastKnown)
	})
	return response, nil
}
