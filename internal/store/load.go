package store

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

const (
	// requestLoad is the load of a prewrite or a read in one region. Each written row adds 1.
	requestLoad = 10
	// One in loadSamplingRate requests is recorded.
	loadSamplingRate = 8
	// maxLoadRegionCount separates look-ups from scans, whose load follows the balance of their table.
	maxLoadRegionCount = 8
	// A report lists up to maxReportedRegionCount regions that have at least minReportedLoad per second.
	minReportedLoad, maxReportedRegionCount = 500, 64
	sampledKeyCount                         = 32
	// minSplitKeyCount is how many of the sampled keys a split must leave on each side.
	minSplitKeyCount = sampledKeyCount / 5
)

// loadTracker estimates the load of the regions from a sample of the requests. The zero value is ready for use.
type loadTracker struct {
	mutex   sync.Mutex
	regions map[protocol.RegionID]*regionLoad
	// medianKeys holds the median sampled key of each region of the last report. Only TakeRegionLoads uses it.
	medianKeys map[protocol.RegionID]keys.Key
	// published has only the loads, as of the last report.
	published atomic.Pointer[protocol.StoreActivity]
}

type regionLoad struct {
	id                  protocol.RegionID
	writeLoad, readLoad int
	// sampledKeys are drawn independently, in proportion to their requests' load. They share memory, and are not modified.
	sampledKeys [sampledKeyCount]keys.Key
}

func (l *regionLoad) getTotal() int { return l.writeLoad + l.readLoad }

func (t *loadTracker) recordPrewrite(id protocol.RegionID, prewrite *protocol.Prewrite) {
	if rand.N(loadSamplingRate) != 0 {
		return
	}
	if mutations, err := mvcc.ParseMutationList(prewrite.GetMutations()); err == nil && mutations.Len() > 0 {
		t.record(id, mutations.Get(rand.N(mutations.Len())).Key, requestLoad+mutations.Len(), 0)
	}
}

func (t *loadTracker) recordRead(result *ReadResult) {
	if len(result.Views) > 0 && result.RegionCount <= maxLoadRegionCount && rand.N(loadSamplingRate) == 0 {
		view := result.Views[rand.N(len(result.Views))].View
		t.record(view.RegionID, view.Span.Start, 0, requestLoad*result.RegionCount)
	}
}

func (t *loadTracker) record(id protocol.RegionID, key keys.Key, writeLoad, readLoad int) {
	key = bytes.Clone(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load := t.regions[id]
	if load == nil {
		if t.regions == nil {
			t.regions = map[protocol.RegionID]*regionLoad{}
		}
		load = &regionLoad{id: id}
		t.regions[id] = load
	}
	load.writeLoad += writeLoad
	load.readLoad += readLoad
	for i := range load.sampledKeys {
		if rand.N(load.getTotal()) < writeLoad+readLoad {
			load.sampledKeys[i] = key
		}
	}
}

// TakeRegionLoads returns the busiest regions of the elapsed time since its last call. Calls must not be concurrent.
//
// A split key is the median key of the previous call, if it divides the present load too. Increasing keys
// and a single hot row therefore have none: a split would leave all their load in one part.
func (s *Store) TakeRegionLoads(elapsed time.Duration) (reported []*protocol.RegionLoad) {
	t := &s.loads
	t.mutex.Lock()
	regions := t.regions
	t.regions = nil
	t.mutex.Unlock()

	getRate := func(load int) uint64 { return uint64(float64(load*loadSamplingRate) / elapsed.Seconds()) }
	busy := slices.SortedFunc(maps.Values(regions), func(a, b *regionLoad) int { return cmp.Compare(b.getTotal(), a.getTotal()) })
	s.publishLoads(busy, getRate)
	busy = slices.DeleteFunc(busy, func(load *regionLoad) bool { return getRate(load.getTotal()) < minReportedLoad })
	previousKeys := t.medianKeys
	t.medianKeys = map[protocol.RegionID]keys.Key{}
	for _, load := range busy[:min(len(busy), maxReportedRegionCount)] {
		replica := s.host.GetReplica(load.id)
		if replica == nil {
			continue
		}
		region := replica.Region()
		entry := &protocol.RegionLoad{RegionId: region.RegionId, Epoch: region.Epoch, WriteLoad: getRate(load.writeLoad), ReadLoad: getRate(load.readLoad)}
		slices.SortFunc(load.sampledKeys[:], bytes.Compare)
		t.medianKeys[load.id] = load.sampledKeys[sampledKeyCount/2]
		leftCount, _ := slices.BinarySearchFunc(load.sampledKeys[:], previousKeys[load.id], bytes.Compare)
		if min(leftCount, sampledKeyCount-leftCount) >= minSplitKeyCount && region.Span().ContainsKey(previousKeys[load.id]) {
			// A read may start between rows. After an error, the region has no split key this time.
			entry.SplitKey, _ = s.rows.FindFirstKey(keys.Span{Start: previousKeys[load.id], End: region.EndKey})
		}
		reported = append(reported, entry)
	}
	return reported
}
