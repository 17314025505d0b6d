package store

import (
	"bytes"
	"cmp"
	"math"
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
	// regionReadLoad is the load of a read in one region. entryLoad covers the log entries of a request's prewrites in one
	// region and of their resolutions, and each row adds rowLoad.
	regionReadLoad, entryLoad, rowLoad = 10, 16, 4
	// A sample stands for minSampleLoad. That doubles whenever there are maxSampleCount samples.
	minSampleLoad, maxSampleCount = 40, 4096
	// maxLoadRegionCount separates look-ups from scans, whose load follows the balance of their table.
	maxLoadRegionCount = 8
	// A report lists up to maxReportedRegionCount regions that have at least minReportedLoad per second.
	minReportedLoad, maxReportedRegionCount = 1000, 64
	// A region is reported only if each of the previous two intervals had 1/steadyDivisor of its load, which a burst has not.
	steadyDivisor = 4
	// The maxSplitRegionCount busiest regions get split keys, from splitCandidateCount candidates. One of those must
	// leave 1/minHalfDivisor of the load on each side, and each piece has at least 1/minPieceDivisor.
	maxSplitRegionCount, splitCandidateCount = 8, 64
	minHalfDivisor, minPieceDivisor          = 5, 24
	// maxShareDrift is the share of a region's load that may have passed from below a key to above it within two intervals.
	maxShareDrift = 0.125
	// A region has a growing end if minEndDrift of its load has done so, beyond the noise of the samples. The gateways of a slow
	// region send its keys with different delays, so that this share is less than that of the increasing keys.
	minEndDrift = 0.2
)

// loadTracker samples the keys of requests in proportion to their load. Samples belong to keys and not to regions, so
// they stay valid across splits. The zero value is ready for use.
type loadTracker struct {
	mutex   sync.Mutex
	current loadWindow
	// doublingCount mirrors that of current.
	doublingCount atomic.Int32
	// previous is sorted, and newest first. Only TakeRegionLoads uses it.
	previous [2]loadWindow
	// published has only the loads, as of the last report.
	published atomic.Pointer[protocol.StoreActivity]
}

// loadWindow holds the samples of one interval, each of which stands for minSampleLoad << doublingCount.
type loadWindow struct {
	samples       []loadSample
	doublingCount int32
}

type loadSample struct {
	key     keys.Key
	isWrite bool
}

func (w loadWindow) getLoad(sampleCount int) int {
	return sampleCount * minSampleLoad << w.doublingCount
}

// countBelow returns how many of the sorted samples precede key.
func countBelow(samples []loadSample, key keys.Key) int {
	count, _ := slices.BinarySearchFunc(samples, key, func(sample loadSample, key keys.Key) int { return bytes.Compare(sample.key, key) })
	return count
}

func selectSamples(samples []loadSample, span keys.Span) []loadSample {
	return samples[countBelow(samples, span.Start):countBelow(samples, span.End)]
}

type regionLoad struct {
	region              *protocol.RegionDescriptor
	writeLoad, readLoad int
	// samples is sorted.
	samples []loadSample
}

func (l *regionLoad) getTotal() int { return l.writeLoad + l.readLoad }

// recordPrewrite takes a baseLoad of entryLoad, or 0 if the prewrite shares the entry of an earlier one.
func (t *loadTracker) recordPrewrite(prewrite *protocol.Prewrite, baseLoad int) {
	if mutations, err := mvcc.ParseMutationList(prewrite.GetMutations()); err == nil && mutations.Len() > 0 {
		t.record(baseLoad+rowLoad*mutations.Len(), true, func() keys.Key { return mutations.Get(rand.N(mutations.Len())).Key })
	}
}

func (t *loadTracker) recordRead(result *ReadResult) {
	if len(result.Views) > 0 && result.RegionCount <= maxLoadRegionCount {
		t.record(regionReadLoad*result.RegionCount, false, func() keys.Key { return result.Views[rand.N(len(result.Views))].View.Span.Start })
	}
}

func (t *loadTracker) record(load int, isWrite bool, drawKey func() keys.Key) {
	for load > 0 {
		sampleLoad := minSampleLoad << t.doublingCount.Load()
		if rand.N(sampleLoad) < load {
			t.addSample(loadSample{key: bytes.Clone(drawKey()), isWrite: isWrite})
		}
		load -= sampleLoad
	}
}

func (t *loadTracker) addSample(sample loadSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current.samples = append(t.current.samples, sample); len(t.current.samples) == maxSampleCount {
		t.current.samples = slices.DeleteFunc(t.current.samples, func(loadSample) bool { return rand.N(2) == 0 })
		t.current.doublingCount = t.doublingCount.Add(1)
	}
}

// takeWindow returns the sorted samples since its last call, and those before.
func (t *loadTracker) takeWindow() (current loadWindow, previous [2]loadWindow) {
	t.mutex.Lock()
	current, t.current = t.current, loadWindow{}
	t.doublingCount.Store(0)
	t.mutex.Unlock()
	slices.SortFunc(current.samples, func(a, b loadSample) int { return bytes.Compare(a.key, b.key) })
	previous, t.previous = t.previous, [2]loadWindow{current, t.previous[0]}
	return current, previous
}

// groupSamples returns the load of each local replica, the highest first.
func (s *Store) groupSamples(window loadWindow) (loads []*regionLoad) {
	for rest := window.samples; len(rest) > 0; {
		load, count := &regionLoad{}, 1
		if replica := s.host.FindReplica(rest[0].key); replica != nil {
			load.region, loads = replica.Region(), append(loads, load)
			count = max(countBelow(rest, load.region.EndKey), 1)
		}
		load.samples, rest = rest[:count], rest[count:]
		for _, sample := range load.samples {
			if sample.isWrite {
				load.writeLoad += window.getLoad(1)
			} else {
				load.readLoad += window.getLoad(1)
			}
		}
	}
	slices.SortFunc(loads, func(a, b *regionLoad) int { return cmp.Compare(b.getTotal(), a.getTotal()) })
	return loads
}

// TakeRegionLoads returns the busiest regions of the elapsed time since its last call. Calls must not be concurrent.
func (s *Store) TakeRegionLoads(elapsed time.Duration) (reported []*protocol.RegionLoad) {
	current, previous := s.loads.takeWindow()
	getRate := func(load int) uint64 { return uint64(float64(load) / elapsed.Seconds()) }
	busy := s.groupSamples(current)
	s.publishLoads(busy, getRate)
	for _, load := range busy {
		if getRate(load.getTotal()) < minReportedLoad || len(reported) == maxReportedRegionCount {
			break
		}
		span := load.region.Span()
		if slices.ContainsFunc(previous[:], func(earlier loadWindow) bool {
			return steadyDivisor*earlier.getLoad(len(selectSamples(earlier.samples, s.extendToSource(span, earlier.samples)))) < load.getTotal()
		}) {
			continue
		}
		entry := &protocol.RegionLoad{RegionId: load.region.RegionId, Epoch: load.region.Epoch, WriteLoad: getRate(load.writeLoad), ReadLoad: getRate(load.readLoad)}
		if len(reported) < maxSplitRegionCount {
			earlier := selectSamples(previous[1].samples, span)
			entry.SplitKeys, entry.EndKey = s.alignToRows(chooseSplitKeys(load.samples, earlier), span.End), chooseEndKey(load.samples, earlier)
		}
		reported = append(reported, entry)
	}
	return reported
}

// extendToSource adds to span its left neighbor on this store, if that has samples. Increasing keys come from there.
func (s *Store) extendToSource(span keys.Span, samples []loadSample) keys.Span {
	if count := countBelow(samples, span.Start); count > 0 {
		if left := s.host.FindReplica(samples[count-1].key); left != nil && bytes.Equal(left.Region().EndKey, span.Start) {
			span.Start = left.Region().StartKey
		}
	}
	return span
}

// chooseSplitKeys returns keys of the previous samples that divide the current ones in the same way. A single hot row has none,
// and neither have increasing keys, even if they arrive some seconds out of order: a split would soon leave all their load in one part.
func chooseSplitKeys(current, previous []loadSample) (splitKeys []keys.Key) {
	minPieceCount, passedCount, largestHalfCount := len(current)/minPieceDivisor+1, 0, 0
	for i := 0; i < splitCandidateCount && len(previous) > 0; i++ {
		key := previous[i*len(previous)/splitCandidateCount].key
		leftCount := countBelow(current, key)
		if measureDrift(current, previous, key) <= maxShareDrift && min(leftCount-passedCount, len(current)-leftCount) >= minPieceCount {
			splitKeys, passedCount = append(splitKeys, key), leftCount
			largestHalfCount = max(largestHalfCount, min(leftCount, len(current)-leftCount))
		}
	}
	if minHalfDivisor*largestHalfCount < len(current) {
		return nil
	}
	return splitKeys
}

// measureDrift returns the share of the load that has passed from below key to above it.
func measureDrift(current, previous []loadSample, key keys.Key) float64 {
	return float64(countBelow(previous, key))/float64(len(previous)) - float64(countBelow(current, key))/float64(len(current))
}

// chooseEndKey returns one of the newest written keys if the region has a growing end, and otherwise nil.
func chooseEndKey(current, previous []loadSample) (endKey keys.Key) {
	largestDrift := 0.0
	for i := 0; i < splitCandidateCount && len(previous) > 0; i++ {
		if candidate := current[i*len(current)/splitCandidateCount]; candidate.isWrite {
			drift := measureDrift(current, previous, candidate.key)
			if largestDrift = max(largestDrift, drift); drift >= largestDrift/2 {
				endKey = candidate.key
			}
		}
	}
	if noise := 2 / math.Sqrt(float64(min(len(current), len(previous)))); largestDrift < minEndDrift+noise {
		return nil
	}
	return endKey
}

// alignToRows replaces each of the ascending splitKeys by the next row before end, since a read may start between rows.
func (s *Store) alignToRows(splitKeys []keys.Key, end keys.Key) (aligned []keys.Key) {
	for _, key := range splitKeys {
		// After an error, the key is left out this time.
		if row, _ := s.rows.FindFirstKey(keys.Span{Start: key, End: end}); row != nil {
			aligned = append(aligned, row)
		}
	}
	return slices.CompactFunc(aligned, bytes.Equal)
}
