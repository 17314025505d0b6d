package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/admission"
	"tessel/internal/clustererror"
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
)

// ErrTableChanged fails the commit of a transaction whose table has a newer definition.
var ErrTableChanged = clustererror.NewSerializationFailure("A concurrent transaction has dropped or altered a table that this one has used.")

// NewConflict returns a serialization failure with detail, which is also ErrTableChanged.
func NewConflict(detail string) error {
	return errors.Join(clustererror.NewSerializationFailure(detail), ErrTableChanged)
}

// services is what Catalog and its parts share.
type services struct {
	meta         *metaclient.Client
	router       *routing.Router
	transactions *txn.Client
	// memory is charged for the definitions and for the samples of Analyze.
	memory *admission.MemoryPool
	logger *slog.Logger
}

// Catalog is a gateway's access to the catalog. It owns the cache of definitions and of table locks, and its parts own
// the rest. All are safe for concurrent use.
type Catalog struct {
	services
	Counters  *Counters
	Estimator *Estimator
	Loads     *Loads

	// versions holds the cached snapshots, newest first. It is replaced, never modified, under mu.
	versions         atomic.Pointer[[]cachedVersion]
	mu               sync.Mutex
	definitionMemory definitionMemory
	// loadPermit lets one caller at a time read all relations. The others then find its result.
	loadPermit syncutil.Semaphore
	// lockSnapshot is replaced under mu. lockSnapshotPermit lets one caller at a time read the next.
	lockSnapshot       atomic.Pointer[LockSnapshot]
	lockSnapshotPermit syncutil.Semaphore

	// watermarkTime is when the last answered request of TrackWatermark began, in nanoseconds since startTime.
	watermarkTime atomic.Int64
	startTime     time.Time

	// dropSignal wakes the deletion of dropped spans.
	dropSignal syncutil.Signal
	// preloadSignal wakes preloadSnapshots, and copySignal wakes ShareWithGateways.
	preloadSignal, copySignal syncutil.Signal
}

// cachedVersion is a snapshot that is the catalog at every time in [firstRead, lastRead].
type cachedVersion struct {
	*Snapshot
	firstRead, lastRead protocol.Timestamp
}

// New returns a catalog with an empty cache. Run does its background work.
func New(meta *metaclient.Client, router *routing.Router, transactions *txn.Client, memory *admission.MemoryPool, logger *slog.Logger) *Catalog {
	shared := services{meta: meta, router: router, transactions: transactions, memory: memory, logger: logger}
	c := &Catalog{
		services: shared, Counters: &Counters{services: shared, poolBatcher: newPoolBatcher(meta)}, Loads: &Loads{services: shared},
		startTime: time.Now(), loadPermit: syncutil.NewSemaphore(1), lockSnapshotPermit: syncutil.NewSemaphore(1),
		dropSignal: syncutil.NewSignal(), preloadSignal: syncutil.NewSignal(), copySignal: syncutil.NewSignal(),
	}
	c.Estimator = &Estimator{services: shared, getNewestSnapshot: c.getNewestSnapshot, estimates: estimateCache{entries: map[keys.TableID]*estimateEntry{}}}
	c.definitionMemory.account.Pool, c.Estimator.estimates.memory.Pool = memory, memory
	c.versions.Store(&[]cachedVersion{})
	c.lockSnapshot.Store(&LockSnapshot{})
	return c
}

func getVersionKey() keys.Key { return newSystemKey(versionTableID, 0) }

func readVersion(ctx context.Context, reader *txn.Transaction) (version protocol.Timestamp, err error) {
	err = readValue(ctx, reader, getVersionKey(), &version)
	return version, err
}

// GetSnapshot returns the catalog at readTS, which is at most a timestamp that this gateway has received.
func (c *Catalog) GetSnapshot(ctx context.Context, readTS protocol.Timestamp) (*Snapshot, error) {
	if snapshot := c.findCachedSnapshot(readTS); snapshot != nil {
		return snapshot, nil
	}
	return readOrCopy(ctx, c, func() *Snapshot { return c.findCachedSnapshot(readTS) },
		func(ctx context.Context) (*Snapshot, error) { return c.readSnapshot(ctx, readTS) })
}

// findCachedSnapshot returns the catalog at readTS, or nil.
func (c *Catalog) findCachedSnapshot(readTS protocol.Timestamp) *Snapshot {
	watermark := c.meta.CatalogWatermark()
	for _, cached := range *c.versions.Load() {
		if cached.firstRead <= readTS && (c.isCurrent(cached, watermark) || readTS <= cached.lastRead) {
			return cached.Snapshot
		}
	}
	return nil
}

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
		versions = versions[:min(len(versions), c.recordLoad(loaded))]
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
	rows, err := reader.Scan(ctx, keys.PointSpan(getIncompleteCopiesKey()), keys.TableSpan(relationsTableID), keys.TableSpan(rolesTableID))
	if err != nil {
		return nil, err
	}
	c.Counters.discardRowIDs() // A restored table may use the hidden keys of this gateway's block.
	snapshot, previous := newSnapshot(version), c.getNewestSnapshot()
	var storedRoles [][]byte
	for _, row := range rows {
		switch keys.DecodeTableID(row.Key) {
		case relationsTableID:
			relation := previous.byID[getSystemKeyID(row.Key)]
			if relation == nil || relation.encoded != string(row.Value) {
				if relation, err = decodeRelation(row.Value); err != nil {
					return nil, err
				}
			}
			snapshot.add(relation)
		case rolesTableID:
			storedRoles = append(storedRoles, bytes.Clone(row.Value)) // The value would keep the whole response in memory.
		default:
			if err := decodeValue(row.Value, &snapshot.incompleteCopies); err != nil {
				return nil, err
			}
		}
	}
	return snapshot, snapshot.addStoredRoles(storedRoles)
}

// CheckUnchanged fails with ErrTableChanged if a change has committed after snapshot and by commitTS.
func (c *Catalog) CheckUnchanged(ctx context.Context, snapshot *Snapshot, commitTS protocol.Timestamp) error {
	current, err := c.GetSnapshot(ctx, commitTS)
	if err == nil && current.version > snapshot.version {
		return ErrTableChanged
	}
	return err
}
