package routing

import (
	"time"

	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	// The router visits connectBatchSize stores every connectInterval, and pauses for connectPause after the last.
	connectBatchSize = 32
	connectInterval  = 100 * time.Millisecond
	connectPause     = 2 * time.Second
)

// keepConnectionsOpen opens the connections for pings, commits and scans to each live store ahead of need. In a
// large cluster most requests would otherwise be the first to their store for a while, and wait for a dial.
func (r *Router) keepConnectionsOpen() {
	for timeutil.Sleep(r.ctx, connectPause) {
		visitedCount := 0
		for _, store := range *r.meta.GetDirectory() {
			if !store.IsLive || r.GetStore(store.ID()).hasFailed.Load() {
				continue
			}
			for _, class := range [...]transport.Class{transport.ClassControl, transport.ClassDefault, transport.ClassBulk} {
				r.transport.Connect(store.Address, class)
			}
			if visitedCount++; visitedCount%connectBatchSize == 0 && !timeutil.Sleep(r.ctx, connectInterval) {
				return
			}
		}
	}
}
