package server

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/transport"
)

// Defaults and limits of Config.
const (
	DefaultMetaListen    = "127.0.0.1:7100"
	DefaultStoreListen   = "127.0.0.1:7200"
	DefaultSQLListen     = "127.0.0.1:7432"
	DefaultRegionSize    = 96 << 20
	MinRegionSize        = 16 << 10
	DefaultRetention     = 10 * time.Minute
	MinRetention         = 2 * time.Second
	DefaultStoreDownTime = 30 * time.Second
	MinMemoryLimit       = 64 << 20
)

// Config configures one node. The zero value of each field selects its default.
type Config struct {
	// Name identifies the node in tessel.nodes. The default is made of its role and address.
	Name string
	// DataDir holds the state of a meta node or store, which require it. A gateway has no state.
	DataDir string
	// Listen is the "host:port" on which a meta node or store serves other nodes.
	Listen string
	// Advertise is the address at which other nodes reach Listen. The default is the listener's address.
	Advertise string
	// Join lists the advertised addresses of all meta nodes, the same on every node. The default is
	// the node itself for a meta node, and DefaultMetaListen otherwise.
	Join []string
	// Zone names the node's failure domain. The replicas of a region are spread over zones.
	Zone string
	// MemoryLimit is the memory that the node should stay within, in bytes. It sizes caches and budgets.
	MemoryLimit int64

	// RegionSize is the size in bytes above which regions split. Only meta nodes use it.
	RegionSize int64
	// Retention is how long old versions stay readable. Only meta nodes use it.
	Retention time.Duration
	// StoreDownTime is how long a store is down before its replicas are replaced. Only meta nodes use it.
	StoreDownTime time.Duration
	// InitialStoreCount is the number of stores that a new cluster waits for. By default it waits
	// for three, or for fewer once none has joined for 10 s. Only meta nodes use it.
	InitialStoreCount int

	// SQLListen is the "host:port" on which a gateway serves the PostgreSQL protocol.
	SQLListen string
	// HTTPListen is the "host:port" of /metrics and /debug/pprof. By default they are not served.
	HTTPListen string

	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Network carries all connections. The default is TCP.
	Network transport.Network
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}
