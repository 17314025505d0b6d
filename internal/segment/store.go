package segment

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/syncutil"
)

const (
	defaultTargetRowCount  = 16 * blockSize
	defaultMaxDeltaPercent = 25
	// layoutIdleTimeout is how long a layout must be unused before one with a lower
	// schema version replaces it, as after an ALTER TABLE that was rolled back.
	layoutIdleTimeout = 10 * time.Second
	// initialClock makes the columns and layouts that have not been used since the start count as idle.
	initialClock = time.Minute
)

// Config configures a Store.
type Config struct {
	// DB is the database of the store's mvcc.Engine. It also holds the descriptions and logs of the segments.
	DB *pebble.DB
	FS vfs.FS
	// Directory holds one file for each layer of a segment.
	Directory string
	// MemoryLimit bounds the bytes of layers, overlays, cached results, read buffers and builds in memory.
	MemoryLimit int64
	// TargetRowCount is the number of rows in a new segment. The default is 65,536.
	TargetRowCount int
	// MaxDeltaPercent is the number of deleted or added rows, in percent of a base, above which a rebuild never keeps that base. The default is 25.
	MaxDeltaPercent int
	// MeasureRegion, if not nil, returns about the bytes of a local replica, so that small ones can share a segment. It is not called before Run.
	MeasureRegion func(protocol.RegionID) int64
	// MeasureExcessFileBytes, if not nil, returns the size of the files that must be removed because the disk is full.
	MeasureExcessFileBytes func() int64
	// PrepareThread, if not nil, is called once on each goroutine of the periodic maintenance.
	PrepareThread func()
	// RunBuild runs each build from the row store for which no scan waits, and RunReads the reads ahead of scans.
	RunBuild, RunReads threadRunner
	Logger             *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// threadRunner runs a task on a thread of lower priority, and returns after it. With nil, the calling goroutine runs it.
type threadRunner func(task func())

func (r threadRunner) run(task func()) {
	if r == nil {
		task()
	} else {
		r(task)
	}
}

// Store holds the segments of one store. It is the mvcc.Observer of the store's
// engine, and is safe for concurrent use.
type Store struct {
	config  Config
	metrics metrics
	// engine is nil until Run is called.
	engine atomic.Pointer[mvcc.Engine]
	// foregroundBuildSlot admits one call of Table.BuildRegions at a time.
	foregroundBuildSlot syncutil.Semaphore

	mutex  sync.RWMutex
	tables map[keys.TableID]*Table

	// queue holds the segments whose logs need maintenance.
	queue workList[*Segment]
	// obsoleteFiles holds the numbers of the files of removed segments.
	obsoleteFiles     workList[uint64]
	lastFileNumber    atomic.Uint64
	currentGeneration atomic.Pointer[fileGeneration]

	reads        readQueue
	results      resultCache
	journal      journal
	checkpointer checkpointer
	// isCheckpointDue is set when a table or a segment is added or removed.
	isCheckpointDue atomic.Bool

	// clock is initialClock plus the running time of maintenance, as a time.Duration.
	clock atomic.Int64
	// baseBytes and overlayBytes are the memory of the segments in tables.
	baseBytes, overlayBytes atomic.Int64
	// fixedBytes is the part of baseBytes that cannot be evicted, and fileBytes the size of the files.
	fixedBytes, fileBytes atomic.Int64
	dictionaries          dictionaryBudget
	// bufferBytes is the memory of the blocks that readers hold, and an estimate of that of the running builds and rebuilds.
	bufferBytes atomic.Int64
	// reuseInterval is the shortest time between two reads of a column that did not fit in memory, since the last eviction.
	// refusedBytes is the size of those columns.
	reuseInterval, refusedBytes atomic.Int64
	// buildResumeTime is the clock reading before which no segment is built.
	buildResumeTime atomic.Int64
	// evictionMutex is held while columns are evicted.
	evictionMutex sync.Mutex
}

// OpenStore returns a store with the segments that config.DB describes. It must observe every later
// change of that database's rows. It builds no segment until Run is called.
func OpenStore(config Config) (*Store, error) {
	config.TargetRowCount = cmp.Or(config.TargetRowCount, defaultTargetRowCount)
	config.MaxDeltaPercent = cmp.Or(config.MaxDeltaPercent, defaultMaxDeltaPercent)
	s := &Store{config: config, tables: map[keys.TableID]*Table{}, foregroundBuildSlot: syncutil.NewSemaphore(1)}
	s.metrics, s.checkpointer = newMetrics(s), checkpointer{store: s, tables: map[*Table]*storedTable{}}
	s.reads.newest = map[*Segment]*PendingRead{}
	s.clock.Store(int64(initialClock))
	s.reuseInterval.Store(noReuseInterval)
	s.currentGeneration.Store(new(fileGeneration))
	s.dictionaries.limitBytes, s.dictionaries.isRestoring = max(config.MemoryLimit/100*dictionaryPercent, minDictionaryLimit), true
	if err := s.restoreSegments(); err != nil {
		return nil, fmt.Errorf("restore the column segments in %s: %w", config.Directory, err)
	}
	s.dictionaries.isRestoring = false
	for _, t := range s.listTables() {
		if !canHaveSegments(t.definition) {
			t.close()
		}
	}
	return s, nil
}

// OpenTable returns the segments of the table that definition describes, or nil if it can
// have none or they have a newer layout. The first call for a table, or for a new layout, makes
// the store build segments for all of its replicas of that table.
func (s *Store) OpenTable(definition *schema.Table) *Table {
	if !canHaveSegments(definition) {
		return nil
	}
	t := s.getTable(definition.ID)
	if t == nil || !t.hasLayout(definition) {
		if t = s.adoptLayout(definition); t == nil {
			return nil
		}
	}
	t.lastUse.refresh(s)
	return t
}

// FindLayout returns the definition that the table's segments have, or nil if the store keeps none for it.
func (s *Store) FindLayout(id keys.TableID) *schema.Table {
	if t := s.getTable(id); t != nil {
		return t.definition
	}
	return nil
}

// DropSegments drops the segments' copy of span, also for a restart. It is built again from the rows.
func (s *Store) DropSegments(span keys.Span) error { return mvcc.InvalidateSpan(s.config.DB, s, span) }

func (s *Store) adoptLayout(definition *schema.Table) *Table {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if old := s.tables[definition.ID]; old != nil {
		if old.hasLayout(definition) {
			return old
		}
		if definition.Version < old.definition.Version && old.lastUse.getIdleTime(s) < layoutIdleTimeout {
			return nil
		}
		old.close()
	}
	t := s.addTableLocked(definition)
	t.lastUse.refresh(s)
	return t
}

// resetTable replaces t by a table without segments and dictionaries, unless it is closed.
func (s *Store) resetTable(t *Table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !t.isClosed.Load() {
		t.close()
		s.addTableLocked(t.definition).lastUse.Store(t.lastUse.Load())
	}
}

func (s *Store) addTableLocked(definition *schema.Table) *Table {
	t := s.newTable(definition)
	_, t.firstSequence = s.journal.getBounds()
	s.tables[definition.ID] = t
	s.isCheckpointDue.Store(true)
	return t
}

func (s *Store) getTable(id keys.TableID) *Table {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tables[id]
}

func (s *Store) listTables() []*Table {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Collect(maps.Values(s.tables))
}

func (s *Store) listOverlappingTables(span keys.Span) []*Table {
	return slices.DeleteFunc(s.listTables(), func(t *Table) bool { return !keys.TableSpan(t.definition.ID).Overlaps(span) })
}

func (s *Store) listSegments() (segments []*Segment) {
	for _, t := range s.listTables() {
		segments = append(segments, t.listSegments()...)
	}
	return segments
}

// listClosedTables returns the tables that were closed because they were idle.
func (s *Store) listClosedTables() []*Table {
	return slices.DeleteFunc(s.listTables(), func(t *Table) bool { return !t.isClosed.Load() })
}

func (s *Store) forgetTables(tables []*Table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.tables, func(_ keys.TableID, t *Table) bool { return slices.Contains(tables, t) })
}

// useTime is the reading of Store.clock at the last use of something.
type useTime struct{ atomic.Int64 }

// refresh writes only if the clock has advanced, so readers rarely contend.
func (u *useTime) refresh(s *Store) {
	if now := s.clock.Load(); u.Load() != now {
		u.Store(now)
	}
}

func (u *useTime) getIdleTime(s *Store) time.Duration {
	return time.Duration(s.clock.Load() - u.Load())
}

// workList collects items for the maintenance goroutine.
type workList[T any] struct {
	mutex sync.Mutex
	items []T
}

func (l *workList[T]) push(item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, item)
}

func (l *workList[T]) takeAll() (items []T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	items, l.items = l.items, nil
	return items
}
