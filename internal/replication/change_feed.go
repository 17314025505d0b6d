package replication

import (
	"bytes"
	"slices"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

// changeFeed is the set of replicas whose status the consumer has not seen.
type changeFeed struct {
	mutex    sync.Mutex
	replicas map[protocol.RegionID]*Replica
	nonEmpty syncutil.Signal
}

func (f *changeFeed) initialize() {
	f.replicas, f.nonEmpty = make(map[protocol.RegionID]*Replica), syncutil.NewSignal()
}

func (f *changeFeed) add(replica *Replica) {
	f.mutex.Lock()
	f.replicas[replica.regionID] = replica
	f.mutex.Unlock()
	f.nonEmpty.Notify()
}

// Changes receives a value when TakeChanges has something to return. It is for one consumer.
func (h *Host) Changes() <-chan struct{} { return h.changes.nonEmpty }

// TakeChanges returns the status of each replica that, since the last call, was loaded, created or
// removed, or changed its descriptor or leader, or changed its size by more than a sixteenth.
// The statuses are in key order.
func (h *Host) TakeChanges() []Status {
	h.changes.mutex.Lock()
	replicas := h.changes.replicas
	h.changes.replicas = make(map[protocol.RegionID]*Replica)
	h.changes.mutex.Unlock()
	statuses := make([]Status, 0, len(replicas))
	for _, replica := range replicas {
		statuses = append(statuses, replica.Status())
	}
	slices.SortFunc(statuses, func(a, b Status) int { return bytes.Compare(a.Region.StartKey, b.Region.StartKey) })
	return statuses
}
