package fragment

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/schema"
	"tessel/internal/store"
)

const (
	// peerCheckInterval is the least time between two passes over the replicas of one table's scans.
	peerCheckInterval = time.Second
	// announcementInterval is far below the time for which a store keeps the segments of a table without a scan.
	announcementInterval = 10 * time.Minute
	announcementTimeout  = 5 * time.Second
	// maxQueuedAnnouncementCount bounds the queue. A later scan repeats the announcements that do not fit.
	maxQueuedAnnouncementCount = 64
)

// Announcer tells the other replicas of scanned regions to keep column segments of the table. A store
// that leads nothing would otherwise have none when a hedged request or a failover first reaches it.
//
// An announcement is the scan's fragment without spans, because the first fragment for a table starts its build.
type Announcer struct {
	nodeID protocol.NodeID
	router *routing.Router
	queue  chan announcement

	mutex sync.Mutex
	// dueTimes holds the earliest time of the next announcement. For nodeID, it is that of the next pass.
	dueTimes map[recipient]time.Time
}

// recipient is a store that should have the segments of one version of a table.
type recipient struct {
	nodeID  protocol.NodeID
	tableID keys.TableID
	version schema.Version
}

type announcement struct {
	recipient recipient
	request   *protocol.FragmentRequest
}

// NewAnnouncer returns the announcer of the store nodeID. It sends nothing until Run is called.
func NewAnnouncer(nodeID protocol.NodeID, router *routing.Router) *Announcer {
	return &Announcer{nodeID: nodeID, router: router, queue: make(chan announcement, maxQueuedAnnouncementCount), dueTimes: map[recipient]time.Time{}}
}

// announceScan queues an announcement for each peer of views that has had none recently. request scans the table with tableID.
func (a *Announcer) announceScan(request *protocol.FragmentRequest, tableID keys.TableID, version schema.Version, views []store.ReadView) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	target, now := recipient{a.nodeID, tableID, version}, time.Now()
	if len(views) == 0 || now.Before(a.dueTimes[target]) {
		return
	}
	a.dueTimes[target] = now.Add(peerCheckInterval)
	var empty *protocol.FragmentRequest
	for _, view := range views {
		for _, replica := range view.GetRegion().Replicas {
			if target.nodeID = protocol.NodeID(replica.NodeId); now.Before(a.dueTimes[target]) {
				continue
			}
			if empty == nil {
				empty = &protocol.FragmentRequest{ReadTs: request.ReadTs, Fragment: bytes.Clone(request.Fragment), MemoryLimit: request.MemoryLimit}
			}
			select {
			case a.queue <- announcement{target, empty}:
				a.dueTimes[target] = now.Add(announcementInterval)
			default:
				return
			}
		}
	}
}

// Run sends the announcements until ctx ends.
func (a *Announcer) Run(ctx context.Context) error {
	ticker := time.NewTicker(announcementInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-a.queue:
			a.sendAnnouncement(ctx, next)
		case now := <-ticker.C:
			a.mutex.Lock()
			maps.DeleteFunc(a.dueTimes, func(_ recipient, dueTime time.Time) bool { return dueTime.Before(now) })
			a.mutex.Unlock()
		}
	}
}

func (a *Announcer) sendAnnouncement(ctx context.Context, next announcement) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	if _, err := routing.CallDirectly(ctx, a.router.GetStore(next.recipient.nodeID), protocol.StoreRunFragment, next.request); err != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.dueTimes, next.recipient)
	}
}
