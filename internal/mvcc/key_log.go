package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A key log lists the keys of a region's recent versions, because a memtable has no filter by timestamp. A region has one
// only while its changes are being read. It is a cache: without it a ChangeReader scans, with the same result.
const (
	// A log keeps its keys for keyLogGenerationCount-1 to keyLogGenerationCount periods, and ends when it has not been read for as long.
	keyLogPeriod          = 4 * time.Second
	keyLogGenerationCount = 3
	// maxInitialKeyLogBytes bounds the work that a reader which is far behind wastes on starting a log.
	maxInitialKeyLogBytes = 1 << 20
	loggedVersionBytes    = 32
	// While the logs take under half of their limit, they also keep the inserted rows of up to maxLoggedRowBytes, which saves their seeks.
	maxLoggedRowBytes = 512
)

// keyLogSet is the regions of an engine that have a key log.
type keyLogSet struct {
	regions     regionSet
	sizeBytes   atomic.Int64
	hasRotation atomic.Bool
}

type keyLog struct {
	mutex sync.Mutex
	// Once isStarted is set, the log has each version above completeAfterTS that is not staged.
	completeAfterTS protocol.Timestamp
	// generations is newest first.
	generations          [keyLogGenerationCount]keyLogGeneration
	idlePeriodCount      int
	isStarted, isDropped bool
}

// keyLogGeneration only grows, so a copy of it can be read without the mutex.
type keyLogGeneration struct {
	versions []loggedVersion
	// data has the keys, each followed by its row if that is logged.
	data []byte
}

type loggedVersion struct {
	commitTS protocol.Timestamp
	// maxCommitTS includes the earlier versions of the generation, so it ascends.
	maxCommitTS              protocol.Timestamp
	keyStart, keyEnd, rowEnd uint32
}

// writtenKey is a key that may have a change. If insertedRow is not empty, its only stored change is that insert at commitTS.
type writtenKey struct {
	key         keys.Key
	commitTS    protocol.Timestamp
	insertedRow []byte
}

func (g *keyLogGeneration) getSize() int64 {
	return int64(len(g.versions)*loggedVersionBytes + len(g.data))
}

func (g *keyLogGeneration) getMaxCommitTS() protocol.Timestamp {
	if len(g.versions) == 0 {
		return 0
	}
	return g.versions[len(g.versions)-1].maxCommitTS
}

func (g *keyLogGeneration) add(key keys.Key, commitTS protocol.Timestamp, insertedRow []byte) {
	keyStart := len(g.data)
	g.data = append(append(g.data, key...), insertedRow...)
	g.versions = append(g.versions, loggedVersion{commitTS, max(commitTS, g.getMaxCommitTS()), uint32(keyStart), uint32(keyStart + len(key)), uint32(len(g.data))})
}

func (g *keyLogGeneration) appendKeys(found []writtenKey, view *View, afterTS protocol.Timestamp) []writtenKey {
	for _, version := range g.versions[sort.Search(len(g.versions), func(i int) bool { return g.versions[i].maxCommitTS > afterTS }):] {
		if key := g.data[version.keyStart:version.keyEnd]; afterTS < version.commitTS && version.commitTS <= view.ReadTS && view.Span.ContainsKey(key) {
			found = append(found, writtenKey{key, version.commitTS, g.data[version.keyEnd:version.rowEnd]})
		}
	}
	return found
}

// logVersions adds versions, which are in Pebble, to the region's log if it has one.
func (e *Engine) logVersions(r *region, versions []Version) {
	log := r.keyLog.Load()
	if log == nil {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.isDropped {
		return
	}
	newest := &log.generations[0]
	previousBytes, keepsRows := newest.getSize(), e.keyLogs.sizeBytes.Load() < e.MaxKeyLogBytes/2
	for i := range versions {
		var insertedRow []byte
		if keepsRows && versions[i].isInsert && len(versions[i].Value) <= maxLoggedRowBytes {
			insertedRow = versions[i].Value
		}
		newest.add(versions[i].Key, versions[i].CommitTS, insertedRow)
	}
	if e.keyLogs.sizeBytes.Add(newest.getSize()-previousBytes) > e.MaxKeyLogBytes {
		e.dropKeyLogLocked(r, log)
	}
}

// dropKeyLogLocked requires log.mutex.
func (e *Engine) dropKeyLogLocked(r *region, log *keyLog) {
	if log.isDropped {
		return
	}
	for i := range log.generations {
		e.keyLogs.sizeBytes.Add(-log.generations[i].getSize())
	}
	log.isDropped, log.completeAfterTS = true, protocol.MaxTimestamp
	e.keyLogs.regions.setMember(r, false)
	r.keyLog.Store(nil)
}

// listLoggedKeys returns, sorted, the keys of the view that have a version in (afterTS, ReadTS] which is not staged.
func (e *Engine) listLoggedKeys(ctx context.Context, view *View, afterTS protocol.Timestamp) (found []writtenKey, isComplete bool, err error) {
	log := view.region.keyLog.Load()
	if log == nil {
		if log, err = e.startKeyLog(ctx, view.region, afterTS); log == nil || err != nil {
			return nil, false, err
		}
	}
	log.mutex.Lock()
	generations, isComplete := log.generations, log.isStarted && log.completeAfterTS <= afterTS
	log.idlePeriodCount = 0
	log.mutex.Unlock()
	for i := 0; i < len(generations) && isComplete; i++ {
		found = generations[i].appendKeys(found, view, afterTS)
	}
	slices.SortFunc(found, func(a, b writtenKey) int { return bytes.Compare(a.key, b.key) })
	distinct := found[:0]
	for _, next := range found {
		if last := len(distinct) - 1; last >= 0 && bytes.Equal(distinct[last].key, next.key) {
			distinct[last].insertedRow = nil
		} else {
			distinct = append(distinct, next)
		}
	}
	return distinct, isComplete, nil
}

// startKeyLog gives the region a log with the versions above afterTS, or returns nil. It attaches the log before it
// opens the iterator, so each version reaches the log through one of them.
func (e *Engine) startKeyLog(ctx context.Context, r *region, afterTS protocol.Timestamp) (*keyLog, error) {
	log := &keyLog{}
	log.mutex.Lock()
	isAttached := e.keyLogs.sizeBytes.Load() < e.MaxKeyLogBytes && r.keyLog.CompareAndSwap(nil, log)
	if isAttached {
		e.keyLogs.regions.setMember(r, true)
		e.scheduleKeyLogRotation()
	}
	if log.mutex.Unlock(); !isAttached {
		return nil, nil
	}
	var initial keyLogGeneration
	iterator, err := e.db.NewIter(newIterOptionsBetween(r.Span, afterTS, protocol.MaxTimestamp))
	if err == nil {
		for isValid := iterator.First(); isValid && initial.getSize() <= maxInitialKeyLogBytes && ctx.Err() == nil; {
			if key, commitTS := decodeStorageKey(iterator.Key()); commitTS > afterTS {
				initial.add(key, commitTS, nil)
				isValid = iterator.Next()
			} else {
				isValid = iterator.NextPrefix()
			}
		}
		err = errors.Join(ctx.Err(), iterator.Close())
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err != nil || log.isDropped || initial.getSize() > maxInitialKeyLogBytes || r.isRetired.Load() {
		e.dropKeyLogLocked(r, log)
		return nil, err
	}
	for _, version := range initial.versions {
		log.generations[0].add(initial.data[version.keyStart:version.keyEnd], version.commitTS, nil)
	}
	e.keyLogs.sizeBytes.Add(initial.getSize())
	log.isStarted, log.completeAfterTS = true, max(log.completeAfterTS, afterTS)
	return log, nil
}

func (e *Engine) scheduleKeyLogRotation() {
	if e.keyLogs.hasRotation.CompareAndSwap(false, true) {
		time.AfterFunc(keyLogPeriod, e.rotateKeyLogs)
	}
}

// rotateKeyLogs frees the oldest generation of each log, and the logs that nobody reads.
func (e *Engine) rotateKeyLogs() {
	e.keyLogs.hasRotation.Store(false)
	for _, r := range e.keyLogs.regions.list() {
		log := r.keyLog.Load()
		if log == nil {
			continue
		}
		log.mutex.Lock()
		if log.idlePeriodCount++; log.isDropped || log.idlePeriodCount > keyLogGenerationCount || r.isRetired.Load() {
			e.dropKeyLogLocked(r, log)
		} else {
			oldest := log.generations[keyLogGenerationCount-1]
			log.completeAfterTS = max(log.completeAfterTS, oldest.getMaxCommitTS())
			e.keyLogs.sizeBytes.Add(-oldest.getSize())
			copy(log.generations[1:], log.generations[:])
			log.generations[0] = keyLogGeneration{}
			e.scheduleKeyLogRotation()
		}
		log.mutex.Unlock()
	}
}

// GetKeyLogBytes returns the size of all key logs.
func (e *Engine) GetKeyLogBytes() int64 { return e.keyLogs.sizeBytes.Load() }
