package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// replicaIndex finds local replicas by region and by key. A region's start key never changes. Its end
// key changes only inside update, together with the regions that it splits into or merges with.
type replicaIndex struct {
	mutex      sync.RWMutex
	byRegion   map[protocol.RegionID]*Replica
	byStartKey *btree.BTreeG[indexEntry]
	tombstones map[protocol.RegionID]tombstone
}

// indexEntry has the first bytes of its key inline, so that a search rarely loads a key.
type indexEntry struct {
	prefix   [2]uint64
	startKey keys.Key
	replica  *Replica
}

func newIndexEntry(startKey keys.Key, replica *Replica) indexEntry {
	var padded [16]byte
	copy(padded[:], startKey)
	return indexEntry{[2]uint64{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}, startKey, replica}
}

func isEntryLess(a, b indexEntry) bool {
	if a.prefix == b.prefix {
		return bytes.Compare(a.startKey, b.startKey) < 0
	}
	return a.prefix[0] < b.prefix[0] || a.prefix[0] == b.prefix[0] && a.prefix[1] < b.prefix[1]
}

func (x *replicaIndex) initialize(tombstones map[protocol.RegionID]tombstone) {
	x.tombstones = tombstones
	x.byRegion = make(map[protocol.RegionID]*Replica)
	x.byStartKey = btree.NewBTreeGOptions(isEntryLess, btree.Options{NoLocks: true})
}

// update runs change atomically with respect to look-ups.
func (x *replicaIndex) update(change func()) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	change()
}

func (x *replicaIndex) addLocked(replica *Replica) {
	x.byRegion[replica.regionID] = replica
	x.byStartKey.Set(newIndexEntry(replica.Region().StartKey, replica))
}

func (x *replicaIndex) removeLocked(replica *Replica, minReplicaID protocol.ReplicaID) {
	delete(x.byRegion, replica.regionID)
	x.byStartKey.Delete(newIndexEntry(replica.Region().StartKey, nil))
	x.tombstones[replica.regionID] = replica.newTombstone(minReplicaID)
}

func (x *replicaIndex) getMinReplicaID(regionID protocol.RegionID) protocol.ReplicaID {
	return x.getTombstone(regionID).minReplicaID
}

func (x *replicaIndex) getTombstone(regionID protocol.RegionID) tombstone {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.tombstones[regionID]
}

// mapMinReplicaIDs returns that of each tombstone, by region ID.
func (x *replicaIndex) mapMinReplicaIDs() map[uint64]uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	minReplicaIDs := make(map[uint64]uint64, len(x.tombstones))
	for regionID, removed := range x.tombstones {
		minReplicaIDs[uint64(regionID)] = uint64(removed.minReplicaID)
	}
	return minReplicaIDs
}

// listKnownRegionIDs returns the regions in [startID, endID) that have a replica or a tombstone.
func (x *replicaIndex) listKnownRegionIDs(startID, endID protocol.RegionID) (regionIDs []uint64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for id := startID; id < endID; id++ {
		if x.byRegion[id] != nil || x.tombstones[id].minReplicaID != 0 {
			regionIDs = append(regionIDs, uint64(id))
		}
	}
	return regionIDs
}

func (x *replicaIndex) listReplicas() []*Replica { return x.findOverlapping(keys.FullSpan()) }

// getReplicas returns the replica of each region, or nil.
func (x *replicaIndex) getReplicas(regionIDs []uint64) []*Replica {
	replicas := make([]*Replica, len(regionIDs))
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for i, regionID := range regionIDs {
		replicas[i] = x.byRegion[protocol.RegionID(regionID)]
	}
	return replicas
}

// findLastLocked returns the replica with the highest start key that is at most key, or nil.
func (x *replicaIndex) findLastLocked(key keys.Key) (replica *Replica) {
	x.byStartKey.Descend(newIndexEntry(key, nil), func(entry indexEntry) bool {
		replica = entry.replica
		return false
	})
	return replica
}

func (x *replicaIndex) findOverlapping(span keys.Span) []*Replica {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.appendOverlappingLocked(nil, span)
}

// appendOverlappingLocked omits a first replica that is the last of replicas already.
func (x *replicaIndex) appendOverlappingLocked(replicas []*Replica, span keys.Span) []*Replica {
	if span.IsEmpty() {
		return replicas
	}
	start, end, oldCount := newIndexEntry(span.Start, nil), newIndexEntry(span.End, nil), len(replicas)
	startsAtReplica := false
	x.byStartKey.Ascend(start, func(entry indexEntry) bool {
		isInside := isEntryLess(entry, end)
		if isInside {
			startsAtReplica = startsAtReplica || !isEntryLess(start, entry)
			replicas = append(replicas, entry.replica)
		}
		return isInside
	})
	if startsAtReplica {
		return replicas
	}
	first := x.findLastLocked(span.Start)
	if first == nil || !first.Region().Span().ContainsKey(span.Start) || oldCount > 0 && replicas[oldCount-1] == first {
		return replicas
	}
	return slices.Insert(replicas, oldCount, first)
}

// findPredecessor returns the replica before replica in key order, or nil.
func (x *replicaIndex) findPredecessor(replica *Replica) (predecessor *Replica) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.byStartKey.Descend(newIndexEntry(replica.Region().StartKey, nil), func(entry indexEntry) bool {
		if entry.replica != replica {
			predecessor = entry.replica
		}
		return predecessor == nil
	})
	return predecessor
}

// GetReplica returns the local replica of the region, or nil.
func (h *Host) GetReplica(regionID protocol.RegionID) *Replica {
	h.index.mutex.RLock()
	defer h.index.mutex.RUnlock()
	return h.index.byRegion[regionID]
}

// FindReplica returns the local replica that contains key, or nil.
func (h *Host) FindReplica(key keys.Key) *Replica {
	h.index.mutex.RLock()
	defer h.index.mutex.RUnlock()
	if replica := h.index.findLastLocked(key); replica != nil && replica.Region().Span().ContainsKey(key) {
		return replica
	}
	return nil
}

// FindReplicas returns the local replicas that overlap span, in key order.
func (h *Host) FindReplicas(span keys.Span) []*Replica { return h.index.findOverlapping(span) }

// PrepareReads returns a read of each local replica that overlaps the sorted, disjoint spans, in key order.
func (h *Host) PrepareReads(spans []keys.Span) []Read {
	replicas := make([]*Replica, 0, len(spans))
	h.index.mutex.RLock()
	defer h.index.mutex.RUnlock()
	for _, span := range spans {
		replicas = h.index.appendOverlappingLocked(replicas, span)
	}
	// In a loop this short, the cache misses of many replicas overlap.
	reads := make([]Read, len(replicas))
	for i, replica := range replicas {
		reads[i].Replica, reads[i].Region = replica, replica.Region()
	}
	return reads
}

// FindRoutes returns the routes of the local replicas that overlap span, for a protocol.RegionError.
func (h *Host) FindRoutes(span keys.Span) []*protocol.RegionRoute {
	var routes []*protocol.RegionRoute
	for _, replica := range h.FindReplicas(span) {
		replica.mutex.Lock()
		status := replica.getStatusLocked()
		if status.IsLeader && !replica.hasLiveQuorumLocked() {
			status.LeaderNodeID = 0
		}
		replica.mutex.Unlock()
		routes = append(routes, status.Route())
	}
	return routes
}

// findHighestRegionID includes the tombstones.
func (x *replicaIndex) findHighestRegionID() (highest protocol.RegionID) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for id := range x.byRegion {
		highest = max(highest, id)
	}
	for id := range x.tombstones {
		highest = max(highest, id)
	}
	return highest
}
