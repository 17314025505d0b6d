package catalog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
)

const (
	// maxCachedVersionCount bounds the snapshots kept for reads of older times.
	maxCachedVersionCount = 8
	// maxAttemptCount bounds the runs of one of the catalog's own transactions.
	maxAttemptCount = 200
)

// Catalog is a gateway's access to the catalog. It is safe for concurrent use.
type Catalog struct {
	meta         *metaclient.Client
	router       *routing.Router
	transactions *txn.Client
	logger       *slog.Logger

	// versions holds the cached snapshots, newest first. It is replaced, never modified, under mu.
	versions atomic.Pointer[[]cachedVersion]
	mu       sync.Mutex
	// loadPermit lets one caller at a time read all relations. The others then find its result.
	loadPermit syncutil.Semaphore
	// versionPermit lets one statement at a time read the version key while a change is in flight, at newestTS, the highest
	// timestamp that has needed a read or an observation.
	versionPermit syncutil.Semaphore
	newestTS      atomic.Uint64
	// observation is replaced under the mutex of observer. lockSignal wakes pollLocks.
	observation atomic.Pointer[observation]
	observer    observer
	lockSignal  syncutil.Signal

	// watermarkTime is when the last answered request of TrackWatermark began, in nanoseconds since startTime.
	watermarkTime atomic.Int64
	startTime     time.Time

	// counters holds a *counter for each keys.TableID.
	counters  sync.Map
	estimates estimateCache
	// memory is charged for the samples of Analyze.
	memory *admission.MemoryPool
	// dropSignal wakes the deletion of dropped spans.
	dropSignal syncutil.Signal
}

// cachedVersion is a snapshot that is the catalog at every time in [firstRead, lastRead].
type cachedVersion struct {
	*Snapshot
	firstRead, lastRead protocol.Timestamp
}

// New returns a catalog with an empty cache. Run does its background work.
func New(meta *metaclient.Client, router *routing.Router, transactions *txn.Client, memory *admission.MemoryPool, logger *slog.Logger) *Catalog {
	c := &Catalog{
		meta: meta, router: router, transactions: transactions, memory: memory, logger: logger, startTime: time.Now(),
		loadPermit: syncutil.NewSemaphore(1), versionPermit: syncutil.NewSemaphore(1),
		lockSignal: syncutil.NewSignal(), dropSignal: syncutil.NewSignal(),
	}
	c.estimates.entries = map[keys.TableID]*estimateEntry{}
	c.versions.Store(&[]cachedVersion{})
	c.observation.Store(&observation{locksChanged: make(chan struct{})})
	return c
}

func getVersionKey() keys.Key { return newSystemKey(versionTableID, 0) }

func readVersion(ctx context.Context, reader *txn.Transaction) (version protocol.Timestamp, err error) {
	err = readValue(ctx, reader, getVersionKey(), &version)
	return version, err
}

// GetSnapshot returns the catalog at readTS, which is at most a timestamp that this gateway has received.
func (c *Catalog) GetSnapshot(ctx context.Context, readTS protocol.Timestamp) (*Snapshot, error) {
	if cached := c.findCachedSnapshot(readTS); cached != nil {
		return cached, nil
	}
	if !c.observation.Load().isSettled(c.meta.CatalogWatermark()) {
		c.raiseNewestTS(readTS)
		c.lockSignal.Notify()
		if snapshot, err := c.shareVersionRead(ctx, readTS); snapshot != nil || err != nil {
			return snapshot, err
		}
	}
	return c.readSnapshot(ctx, readTS)
}

// shareVersionRead reads the version key once for all waiting statements. It returns nil if that does not tell the catalog at readTS.
func (c *Catalog) shareVersionRead(ctx context.Context, readTS protocol.Timestamp) (*Snapshot, error) {
	if err := c.versionPermit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.versionPermit.Release()
	if cached := c.findCachedSnapshot(readTS); cached != nil {
		return cached, nil
	}
	if versions := *c.versions.Load(); len(versions) == 0 || versions[0].lastRead < readTS {
		if _, err := c.readSnapshot(ctx, protocol.Timestamp(c.newestTS.Load())); err != nil {
			return nil, err
		}
	}
	return c.findCachedSnapshot(readTS), nil
}

func (c *Catalog) raiseNewestTS(timestamp protocol.Timestamp) {
	for newest := c.newestTS.Load(); newest < uint64(timestamp) && !c.newestTS.CompareAndSwap(newest, uint64(timestamp)); {
		newest = c.newestTS.Load()
	}
}

// findCachedSnapshot returns the catalog at readTS if that is known, and otherwise nil.
func (c *Catalog) findCachedSnapshot(readTS protocol.Timestamp) *Snapshot {
	watermark, last := c.meta.CatalogWatermark(), c.observation.Load()
	for _, cached := range *c.versions.Load() {
		if cached.firstRead <= readTS && (readTS <= cached.lastRead || last.isSettled(watermark) && cached.version == last.snapshot.version) {
			return cached.Snapshot
		}
	}
	return nil
}

// readSnapshot reads the version key at readTS, and the rest of the catalog unless that version is cached.
func (c *Catalog) readSnapshot(ctx context.Context, readTS protocol.Timestamp) (*Snapshot, error) {
	reader, err := c.transactions.BeginAt(readTS)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	version, err := readVersion(ctx, reader)
	if err != nil {
		return nil, err
	}
	if snapshot := c.recordRead(version, readTS, nil); snapshot != nil {
		return snapshot, nil
	}
	if err := c.loadPermit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.loadPermit.Release()
	if snapshot := c.recordRead(version, readTS, nil); snapshot != nil {
		return snapshot, nil
	}
	loaded, err := c.loadSnapshot(ctx, reader, version)
	if err != nil {
		return nil, err
	}
	return c.recordRead(version, readTS, loaded), nil
}

// recordRead notes that the catalog has version at readTS, and returns its snapshot. If none is
// cached, it caches and returns loaded, which may be nil.
func (c *Catalog) recordRead(version, readTS protocol.Timestamp, loaded *Snapshot) *Snapshot {
	c.mu.Lock()
	defer c.mu.Unlock()
	versions := slices.Clone(*c.versions.Load())
	index, isFound := slices.BinarySearchFunc(versions, version, func(cached cachedVersion, target protocol.Timestamp) int {
		return cmp.Compare(target, cached.version)
	})
	if !isFound {
		if loaded == nil {
			return nil
		}
		versions = versions[:min(len(versions), maxCachedVersionCount-1)]
		index = min(index, len(versions))
		versions = slices.Insert(versions, index, cachedVersion{Snapshot: loaded, firstRead: readTS})
	}
	cached := &versions[index]
	cached.firstRead, cached.lastRead = min(cached.firstRead, readTS), max(cached.lastRead, readTS)
	c.versions.Store(&versions)
	return cached.Snapshot
}

// getNewestSnapshot returns the newest cached snapshot, which may be out of date.
func (c *Catalog) getNewestSnapshot() *Snapshot {
	if versions := *c.versions.Load(); len(versions) > 0 {
		return versions[0].Snapshot
	}
	return newSnapshot(0)
}

func (c *Catalog) loadSnapshot(ctx context.Context, reader *txn.Transaction, version protocol.Timestamp) (*Snapshot, error) {
	snapshot, previous := newSnapshot(version), c.getNewestSnapshot()
	var roleLoader errgroup.Group
	roleLoader.Go(func() error { return snapshot.loadRoles(ctx, reader) })
	rows, err := reader.Scan(ctx, keys.TableSpan(relationsTableID))
	if err = cmp.Or(err, roleLoader.Wait()); err != nil {
		return nil, err
	}
	c.counters.Delete(rowIDCounter) // A restored table may use the hidden keys of this gateway's block.
	for _, row := range rows {
		relation := previous.byID[getSystemKeyID(row.Key)]
		if relation == nil || relation.encoded != string(row.Value) {
			if relation, err = decodeRelation(row.Value); err != nil {
				return nil, err
			}
		}
		snapshot.add(relation)
	}
	return snapshot, nil
}

// Freshness tells later whether the cached catalog was the current one when a transaction began without a new timestamp.
type Freshness struct {
	version protocol.Timestamp
	watch   metaclient.WatermarkWatch
}

// WatchFreshness sends no message. isSettled is false while a change is in flight, and the result must not be used then.
func (c *Catalog) WatchFreshness() (_ Freshness, isSettled bool) {
	last := c.observation.Load() // It must precede the timestamps that confirm it.
	watch := c.meta.WatchWatermark()
	if !last.isSettled(watch.GetWatermark()) {
		return Freshness{}, false
	}
	return Freshness{last.snapshot.version, watch}, true
}

// CheckFreshness fails with ErrTableChanged unless snapshot was the catalog at a timestamp that was requested
// after WatchFreshness, such as commitTS.
func (c *Catalog) CheckFreshness(ctx context.Context, freshness Freshness, snapshot *Snapshot, commitTS protocol.Timestamp) error {
	if freshness.version == snapshot.version && freshness.watch.IsConfirmed() {
		return nil
	}
	current, err := c.GetSnapshot(ctx, commitTS)
	if err == nil && current.version != snapshot.version {
		return ErrTableChanged
	}
	return err
}

// runTransaction commits what body writes, and runs it again after a conflict.
func (c *Catalog) runTransaction(ctx context.Context, body func(*txn.Transaction) error) error {
	transaction, err := c.transactions.Begin(ctx)
	for attempt := 1; err == nil; attempt++ {
		if err = body(transaction); err == nil {
			_, err = transaction.Commit(ctx, nil)
		}
		transaction.Close()
		conflict, isConflict := errors.AsType[*txn.ConflictError](err)
		if !isConflict || attempt == maxAttemptCount {
			break
		}
		transaction, err = c.transactions.BeginRerun(ctx, conflict)
	}
	return err
}
