package replication

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The first byte of an engine key tells who owns it.
const (
	// hostPrefix starts the keys of this package: region states, Raft logs and tombstones.
	hostPrefix byte = 0x01
	// NodeLocalPrefix starts the caller's keys that are not replicated, such as the node's identity.
	NodeLocalPrefix byte = 0x02
	// MinStateMachinePrefix is the lowest first byte of a state machine's keys.
	MinStateMachinePrefix byte = 0x10
)

const (
	defaultCacheSize = 64 << 20
	minMemTableSize  = 1 << 20
	maxMemTableSize  = 64 << 20
	// pebbleFormatVersion is fixed, because with FormatNewest a newer library would convert every data
	// directory, and the previous release could not open it again.
	pebbleFormatVersion = pebble.FormatValueSeparation
)

// EngineConfig configures OpenEngine.
type EngineConfig struct {
	FS        vfs.FS
	Directory string
	// CacheSize bounds the block cache and the memtables together, in bytes. The default is 64 MiB.
	CacheSize int64
	// Comparer must order keys below MinStateMachinePrefix bytewise. The default is Pebble's.
	Comparer *pebble.Comparer
	Logger   *slog.Logger
	Hooks    Hooks
}

// Hooks are the points at which a simulation blocks a node. It cannot block file system calls instead:
// Pebble holds mutexes during them, which stops virtual time. Each may be nil.
type Hooks struct {
	// BeforeSync precedes each synced write that the node's progress depends on.
	BeforeSync func()
	// BeforeTick precedes each tick of the host.
	BeforeTick func()
}

// Engine is a node's Pebble database.
type Engine struct {
	*pebble.DB
	options   *pebble.Options
	directory string
	hooks     Hooks
	backlog   backlog
}

// WaitBeforeSync runs Hooks.BeforeSync. The caller must hold no mutex.
func (e *Engine) WaitBeforeSync() {
	if e.hooks.BeforeSync != nil {
		e.hooks.BeforeSync()
	}
}

// exitOnCorruption ends the process, so that the other replicas answer. It panics on a goroutine of
// its own, because a query would recover from the panic and then fail on every attempt.
func exitOnCorruption(info pebble.DataCorruptionInfo) {
	go func() { panic(fmt.Sprintf("%s; delete the data directory and start the node again", info)) }()
	select {}
}

// OpenEngine opens or creates the database in config.Directory.
func OpenEngine(config EngineConfig) (*Engine, error) {
	cacheSize := cmp.Or(config.CacheSize, defaultCacheSize)
	memTableSize := min(max(cacheSize/8, minMemTableSize), maxMemTableSize)
	options := &pebble.Options{
		FS:                          config.FS,
		Comparer:                    config.Comparer,
		Logger:                      libraryLogger{config.Logger},
		EventListener:               &pebble.EventListener{DataCorruption: exitOnCorruption},
		FormatMajorVersion:          pebbleFormatVersion,
		CacheSize:                   cacheSize,
		MemTableSize:                uint64(memTableSize),
		MemTableStopWritesThreshold: stopMemTableCount,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       stopSublevelCount,
		LBaseMaxBytes:               4 * memTableSize,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 4) },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	options.TargetFileSizes[0] = 4 << 20
	options.EnsureDefaults()
	db, err := pebble.Open(config.Directory, options)
	if err != nil {
		return nil, fmt.Errorf("open the engine in %s: %w", config.Directory, err)
	}
	return &Engine{DB: db, options: options, directory: config.Directory, hooks: config.Hooks}, nil
}
