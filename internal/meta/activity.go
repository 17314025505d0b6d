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

func (l *leader) getClusterActivity(context.Context, *protocol.GetClusterActivityRequest) (*protocol.GetClusterActivityResponse, error) {
	response := &protocol.GetClusterActivityResponse{UnixMilliseconds: time.Now().UnixMilli()}
	l.state.inspect(func() {
		response.RecentChanges = slices.Clone(l.state.recentChanges)
		for id, record := range l.state.nodes {
			if activity := l.liveness.findLast(id).activity; activity != nil && record.Node.IsLive {
				response.Stores = append(response.Stores, activity)
			}
		}
	})
	return response, nil
}
