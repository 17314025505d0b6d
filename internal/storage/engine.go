package storage

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"regexp"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"tessel/internal/syncutil"
)

// The first byte of an engine key tells who owns it.
const (
	// ReplicationPrefix starts the keys of package replication: region states, Raft logs and tombstones.
	ReplicationPrefix byte = 0x01
	// NodeLocalPrefix starts the other keys that are not replicated, such as the node's identity.
	NodeLocalPrefix byte = 0x02
	// MinStateMachinePrefix is the lowest first byte of a state machine's keys.
	MinStateMachinePrefix byte = 0x10
)

const (
	defaultCacheSize = 64 << 20
	minMemTableSize  = 1 << 20
	// maxMemTableSize bounds the log that a restart replays.
	maxMemTableSize = 256 << 20
	// flushedFileSize is the target size of a file in level 0. It doubles with each level.
	flushedFileSize, minFlushedFileSize = 4 << 20, 64 << 10
	// fullSizeReserve is the Config.DiskReserveBytes that maxMemTableSize and flushedFileSize need. A compaction writes about
	// ten files before it frees any, and each memtable keeps a log of its size. A smaller reserve lowers both in proportion.
	fullSizeReserve = 2 << 30
	// The replicas of a region get the same writes. With memtables of one size they would all flush at once, and a read
	// would find none with time to spare. So each node's are smaller by up to maxMemTableSpreadPercent.
	maxMemTableSpreadPercent = 25
	// Level 0 is compacted at up to maxCompactedSublevelCount. With random keys each compaction rewrites all of the next
	// level, so it should bring many flushes. Each sublevel adds a seek to a range read, and a block to the memory of
	// each iterator. A block can be as large as a row, so a small cache allows only minCompactedSublevelCount.
	minCompactedSublevelCount, maxCompactedSublevelCount, cacheBytesPerSublevel = 2, 6, 64 << 20
	// rangeDeletionFlushDelay bounds how long the files of a dropped table or a removed replica wait for a flush, which precedes their removal.
	rangeDeletionFlushDelay = 10 * time.Second
	// indexBlockSize gives a file a single index block, which saves a seek the look-up of a second one.
	indexBlockSize = 256 << 10
	// pebbleFormatVersion is fixed, because with FormatNewest a newer library would convert every data
	// directory, and the previous release could not open it again.
	pebbleFormatVersion = pebble.FormatValueSeparation
	damageRemedy        = "delete the data directory and start the node again"
)

// inconsistentTablePattern matches Pebble's errors for an sstable that is missing or has the wrong size, which it does not mark as corruption.
var inconsistentTablePattern = regexp.MustCompile(`^L\d: \d+: (object size mismatch|.*file does not exist)`)

// Config configures Open.
type Config struct {
	FS        vfs.FS
	Directory string
	// CacheSize bounds the block cache and the memtables together, in bytes. The default is 64 MiB.
	CacheSize int64
	// DiskReserveBytes is the free space of a nearly full disk, in which flushes and compactions must fit. 0 means that it is unknown.
	DiskReserveBytes int64
	// NodeName varies the size of the memtables.
	NodeName string
	// Comparer must order keys below MinStateMachinePrefix bytewise. The default is Pebble's.
	Comparer *pebble.Comparer
	// Collectors is Pebble's BlockPropertyCollectors.
	Collectors []func() pebble.BlockPropertyCollector
	Logger     *slog.Logger
	Hooks      Hooks
	// StopWaiting, once it is closed, makes the writes that wait for disk space fail. It may be nil.
	StopWaiting <-chan struct{}
	// PrepareBackgroundThread, if not nil, is called on the goroutine of each flush and compaction, which ends with it.
	PrepareBackgroundThread func()
	// RunInBackground, if not nil, runs a task on a thread with the priority of those, and returns after it.
	RunInBackground func(task func())
}

// Hooks are the points at which a simulation blocks a node. It cannot block file system calls instead:
// Pebble holds mutexes during them, which stops virtual time. Each may be nil.
type Hooks struct {
	// BeforeSync precedes each synced write that the node's progress depends on.
	BeforeSync func()
	// BeforeTick precedes each tick of the replication host.
	BeforeTick func()
	// SnapshotChunkSize, if not 0, lowers the size of a chunk in bytes, so that small regions are staged and ingested too.
	SnapshotChunkSize int
	// MinStagedFileBytes, if not 0, lowers the size of staged rows from which a store ingests them as a file.
	MinStagedFileBytes int
	// MinDeletionFileRowCount, if not 0, lowers the number of deleted rows from which a store ingests their tombstones as a file.
	MinDeletionFileRowCount int
}

// Engine is a node's Pebble database.
type Engine struct {
	*pebble.DB
	// Options, Directory and Hooks are those of Open, and do not change.
	Options   *pebble.Options
	Directory string
	Hooks     Hooks
	// RunInBackground is that of Config, and never nil. It is for long work that holds no lock of a request.
	RunInBackground func(task func())
	backlog         *backlog
	isDiskFull      *atomic.Bool

	lastIngestionNumber atomic.Uint64
	// queuedIngestion is held by the ingestion that adds to Pebble's queue of memtables.
	queuedIngestion syncutil.Semaphore
}

// WaitBeforeSync runs Hooks.BeforeSync. The caller must hold no mutex.
func (e *Engine) WaitBeforeSync() {
	if e.Hooks.BeforeSync != nil {
		e.Hooks.BeforeSync()
	}
}

func newEventListener(logger *slog.Logger) *pebble.EventListener {
	// Pebble repeats a failed flush thousands of times a second.
	errorLimiter := &rate.Sometimes{Interval: time.Second}
	return &pebble.EventListener{DataCorruption: exitOnCorruption, BackgroundError: func(err error) {
		errorLimiter.Do(func() { logger.Error("a background job of the engine failed", "error", err) })
	}}
}

// exitOnCorruption ends the process, so that the other replicas answer. It panics on a goroutine of
// its own, because a query would recover from the panic and then fail on every attempt.
func exitOnCorruption(info pebble.DataCorruptionInfo) {
	go func() { panic(fmt.Sprintf("%s; %s", info, damageRemedy)) }()
	select {}
}

// scaleToDiskReserve returns the part of value, which is at most 1<<31, that suits c.DiskReserveBytes.
func (c Config) scaleToDiskReserve(value int64) int64 {
	return value * min(cmp.Or(c.DiskReserveBytes, fullSizeReserve), fullSizeReserve) / fullSizeReserve
}

// Open opens or creates the database in config.Directory. It fails if the manifest or a write-ahead log is damaged or missing.
func Open(config Config) (*Engine, error) {
	cacheSize := cmp.Or(config.CacheSize, defaultCacheSize)
	memTableSize := max(min(cacheSize/8, config.scaleToDiskReserve(maxMemTableSize)), minMemTableSize)
	memTableSize -= memTableSize / 100 * int64(crc32.ChecksumIEEE([]byte(config.NodeName))%maxMemTableSpreadPercent)
	waitingFS, isDiskFull := newSpaceWaitingFS(config), new(atomic.Bool)
	options := &pebble.Options{
		FS:                          &checksumFS{FS: zeroFillingFS{waitingFS, isDiskFull}, directory: config.Directory},
		Comparer:                    config.Comparer,
		BlockPropertyCollectors:     config.Collectors,
		Logger:                      Logger{config.Logger},
		EventListener:               newEventListener(config.Logger),
		FormatMajorVersion:          pebbleFormatVersion,
		CacheSize:                   cacheSize,
		MemTableSize:                uint64(memTableSize),
		MemTableStopWritesThreshold: stopMemTableCount,
		L0CompactionThreshold:       2 * int(min(max(cacheSize/cacheBytesPerSublevel, minCompactedSublevelCount), maxCompactedSublevelCount)), // Pebble compacts at half of this.
		L0StopWritesThreshold:       stopSublevelCount,
		FlushDelayDeleteRange:       rangeDeletionFlushDelay,
		LBaseMaxBytes:               4 * memTableSize,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())/2, 1), 4) },
	}
	if prepare := config.PrepareBackgroundThread; prepare != nil {
		options.EventListener.FlushBegin = func(pebble.FlushInfo) { prepare() }
		options.EventListener.CompactionBegin = func(pebble.CompactionInfo) { prepare() }
	}
	// Both cut a file without rewriting it: around an ingested file that fills a gap in it, and at the end of a range deletion.
	options.Experimental.IngestSplit = func() bool { return true }
	options.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return true }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	options.Levels[0].IndexBlockSize = indexBlockSize
	options.TargetFileSizes[0] = max(config.scaleToDiskReserve(flushedFileSize), minFlushedFileSize)
	backlog := new(backlog)
	backlog.listenTo(options.EventListener)
	options.EnsureDefaults()
	db, err := pebble.Open(config.Directory, options)
	if errors.Is(err, syscall.EAGAIN) {
		err = fmt.Errorf("another process has locked the directory: %w", err)
	} else if err != nil && (pebble.IsCorruptionError(err) || inconsistentTablePattern.MatchString(err.Error())) {
		err = NewDamageError("%v", err)
	}
	if err != nil {
		return nil, fmt.Errorf("open the engine in %s: %w", config.Directory, err)
	}
	engine := &Engine{
		DB: db, Options: options, Directory: config.Directory, Hooks: config.Hooks, RunInBackground: config.RunInBackground,
		backlog: backlog, isDiskFull: isDiskFull, queuedIngestion: syncutil.NewSemaphore(1),
	}
	if engine.RunInBackground == nil {
		engine.RunInBackground = func(task func()) { task() }
	}
	if err := engine.resetIngestionDirectory(); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	waitingFS.isOpen.Store(true)
	return engine, nil
}
