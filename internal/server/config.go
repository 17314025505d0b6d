package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/clusterversion"
	"tessel/internal/credentials"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/storage"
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
	MinRetention         = protocol.MinRetention
	DefaultStoreDownTime = 30 * time.Second
	DefaultMergeHoldTime = 10 * time.Minute
	MinMemoryLimit       = 64 << 20
)

// Config configures one node. The zero value of each field selects its default.
type Config struct {
	// Name identifies the node in tessel.nodes. The default is made of its role and address.
	Name string
	// Version is the release of the binary, for metrics and the console.
	Version string
	// NewestClusterVersion defaults to clusterversion.Newest. A test of a rolling upgrade raises it.
	NewestClusterVersion clusterversion.Version
	// DataDir holds the state of a meta node or store, which require it. A gateway has no state;
	// if it has a directory, queries above their memory budget write temporary files there.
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
	// Machine names the node's machine, which holds at most one replica of a region. The default is the host of Advertise.
	Machine string
	// MemoryLimit is the memory that the node should stay within, in bytes. It sizes caches and budgets.
	// The default is half of the machine's memory.
	MemoryLimit int64
	// CoreCount is the size of the machine for placement. The default is the number of cores that the process may use,
	// whose utilization placement then learns too.
	CoreCount int
	// QueryThreadCount is the number of low-priority threads on which a store runs large queries. The default is one per core.
	QueryThreadCount int

	// MinFreeDisk is the free space in bytes below which a store's disk counts as full. The default is a tenth of the disk, up to 2 GiB.
	MinFreeDisk int64
	// ShutdownTimeout bounds the handover of leaders, or the wait for open transactions, after the node's context has ended.
	// With 0, the node stops at once.
	ShutdownTimeout time.Duration
	// ShutdownDelay is how long a stopping gateway serves its open connections before ShutdownTimeout begins.
	// Above the pools' connection lifetime, no client meets a closed connection. It is 0 by default, because it
	// slows every stop and that lifetime is unknown. See journal/design-review.md.
	ShutdownDelay time.Duration

	// RegionSize is the size in bytes above which regions split. Only meta nodes use it.
	RegionSize int64
	// Retention is how long old versions stay readable. Only meta nodes use it.
	Retention time.Duration
	// StoreDownTime is how long a store is down before its replicas are replaced. Only meta nodes use it.
	StoreDownTime time.Duration
	// MergeHoldTime is how long the regions of a forced split, or of one by load, are not merged. Only meta nodes use it.
	MergeHoldTime time.Duration
	// InitialStoreCount is the number of stores that a new cluster waits for. By default it waits
	// for three, or for fewer once none has joined for 10 s. Only meta nodes use it.
	InitialStoreCount int
	// IsPlacementPaused is for tests that place replicas themselves. Only meta nodes use it.
	IsPlacementPaused func() bool

	// SQLListen is the "host:port" on which a gateway serves the PostgreSQL protocol.
	SQLListen string
	// PeerListen is the "host:port" on which a gateway serves other nodes. The default is a free port on the host of SQLListen.
	PeerListen string
	// MaxFanOut is the number of stores above which scans go through the gateways that own them. Above a quarter of it, all calls do.
	MaxFanOut int
	// SlowQueryThreshold is the duration from which a gateway logs a statement. With 0, it logs none.
	SlowQueryThreshold time.Duration
	// AllowsCommitFaults lets a gateway's sessions pause and abandon their commits, which the storm workload
	// needs. It is off, because any role could then block the writers of a row. See journal/design-review.md.
	AllowsCommitFaults bool
	// HTTPListen is the "host:port" of /health, /ready, /metrics, /debug/pprof and the console. By default they are not served,
	// so that nodes can share a machine without a choice of ports. Set it in production. See journal/design-review.md.
	HTTPListen string

	// Credentials secures every port. Without it, all addresses must be on loopback unless IsInsecure is set.
	Credentials *credentials.Node
	// IsInsecure saves the distribution of credentials. It is off, because anyone who reaches a port can then
	// read and write all data. Set it only on an isolated test network. See journal/design-review.md.
	IsInsecure bool

	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// Network carries all connections. The default is TCP.
	Network transport.Network
	// WrapPeerNetwork, if not nil, wraps the connections between nodes above their encryption, for fault tests.
	WrapPeerNetwork func(transport.Network) transport.Network
	// GetClockOffset, if not nil, shifts the wall clock of a meta node's timestamp oracle, for fault tests.
	GetClockOffset func() time.Duration
	// SyncCounter replaces the directory in /dev/shm that outlives the process, for a node on an in-memory network.
	SyncCounter replication.SyncCounterDirectory
	// SyncCounterSubdirectory, if not empty, holds the node's file within CreateBootDirectory.
	SyncCounterSubdirectory string
	// Hooks lets a simulation stall the disk of a meta node or store, or pause it.
	Hooks storage.Hooks
	// SegmentMemoryLimit, if not 0, replaces the share of MemoryLimit that a store's column segments get.
	SegmentMemoryLimit int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// NewRegistry creates the registry of the node's metrics, again whenever the node rejoins under a new ID.
	NewRegistry func() *prometheus.Registry
}

// complete fills in the defaults for a node of role, and checks the values.
func (c *Config) complete(role protocol.NodeRole) error {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Network == nil {
		c.Network = transport.TCP{}
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.MemoryLimit == 0 {
		availableBytes, err := FindAvailableMemory()
		if err != nil {
			return err
		}
		c.MemoryLimit = max(availableBytes/2, MinMemoryLimit)
	}
	c.RegionSize = cmp.Or(c.RegionSize, DefaultRegionSize)
	c.Retention = cmp.Or(c.Retention, DefaultRetention)
	c.StoreDownTime = cmp.Or(c.StoreDownTime, DefaultStoreDownTime)
	c.MergeHoldTime = cmp.Or(c.MergeHoldTime, DefaultMergeHoldTime)
	c.MaxFanOut = cmp.Or(c.MaxFanOut, routing.DefaultMaxFanOut)
	join := DefaultMetaListen
	switch role {
	case protocol.NodeRole_NODE_ROLE_META:
		c.Listen = cmp.Or(c.Listen, DefaultMetaListen)
		join = cmp.Or(c.Advertise, c.Listen)
	case protocol.NodeRole_NODE_ROLE_STORE:
		c.Listen = cmp.Or(c.Listen, DefaultStoreListen)
	case protocol.NodeRole_NODE_ROLE_GATEWAY:
		c.Listen = cmp.Or(c.SQLListen, DefaultSQLListen)
		host, _, _ := net.SplitHostPort(c.Listen) // check reports a malformed address.
		c.PeerListen = cmp.Or(c.PeerListen, net.JoinHostPort(host, "0"))
	}
	if c.Join = slices.Compact(slices.Sorted(slices.Values(c.Join))); len(c.Join) == 0 {
		c.Join = []string{join}
	}
	return c.check(role)
}

func (c *Config) check(role protocol.NodeRole) error {
	advertise := cmp.Or(c.Advertise, c.Listen)
	for _, address := range append([]string{c.Listen, advertise, cmp.Or(c.HTTPListen, c.Listen), cmp.Or(c.PeerListen, c.Listen)}, c.Join...) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("expected an address of the form host:port: %w", err)
		}
		if c.Credentials == nil && !c.IsInsecure && !isLoopback(address) {
			return fmt.Errorf("%s is not a loopback address, so the node needs certificates: "+
				"run 'tessel credentials create' and pass --credentials-dir, or pass --insecure", address)
		}
	}
	isGateway := role == protocol.NodeRole_NODE_ROLE_GATEWAY
	switch {
	case !utf8.ValidString(c.Name) || !utf8.ValidString(c.Zone):
		return fmt.Errorf("the name %q and the zone %q must be valid UTF-8", c.Name, c.Zone)
	case !isGateway && c.DataDir == "":
		return fmt.Errorf("a %s node needs a data directory", role.Label())
	case c.QueryThreadCount < 0 || c.QueryThreadCount > maxQueryThreadCount:
		return fmt.Errorf("the number of query threads is %d, but must be from 0 to %d", c.QueryThreadCount, maxQueryThreadCount)
	case !isGateway && isWildcard(advertise):
		return fmt.Errorf("other nodes cannot connect to %s: set the address to advertise", advertise)
	case role == protocol.NodeRole_NODE_ROLE_META && !slices.Contains(c.Join, advertise):
		return fmt.Errorf("the addresses to join, %v, must include this meta node's advertised address %s", c.Join, advertise)
	case c.MemoryLimit < MinMemoryLimit:
		return fmt.Errorf("the memory limit is %d bytes, but must be at least %d", c.MemoryLimit, MinMemoryLimit)
	case c.RegionSize < MinRegionSize:
		return fmt.Errorf("the region size is %d bytes, but must be at least %d", c.RegionSize, MinRegionSize)
	case c.Retention < MinRetention:
		return fmt.Errorf("the retention is %s, but must be at least %s", c.Retention, MinRetention)
	case c.ShutdownTimeout < 0 || c.ShutdownDelay < 0:
		return fmt.Errorf("the shutdown timeout %s and delay %s must not be negative", c.ShutdownTimeout, c.ShutdownDelay)
	case c.MergeHoldTime < 0:
		return fmt.Errorf("the merge hold time %s must not be negative", c.MergeHoldTime)
	case c.SlowQueryThreshold < 0:
		return fmt.Errorf("the slow query threshold %s must not be negative", c.SlowQueryThreshold)
	case c.StoreDownTime < 0 || c.InitialStoreCount < 0:
		return fmt.Errorf("the store down time %s and the initial store count %d must not be negative", c.StoreDownTime, c.InitialStoreCount)
	}
	return nil
}

// SecureNetwork returns network with mutual TLS, or unchanged if secrets is nil.
func SecureNetwork(network transport.Network, secrets *credentials.Node, logger *slog.Logger) transport.Network {
	if secrets == nil {
		return network
	}
	return transport.NewTLSNetwork(network, secrets.NewPeerTLSConfig(), logger)
}

// getClientNetwork returns the network of SQL and HTTP connections.
func (c *Config) getClientNetwork() transport.Network {
	if _, isTCP := c.Network.(transport.TCP); isTCP {
		return transport.TCP{ServesClients: true}
	}
	return c.Network
}

// newPeerNetwork returns the network of the connections between nodes.
func (c *Config) newPeerNetwork() transport.Network {
	network := SecureNetwork(c.Network, c.Credentials, c.Logger)
	if c.WrapPeerNetwork != nil {
		network = c.WrapPeerNetwork(network)
	}
	return network
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// isWildcard reports whether address stands for all interfaces.
func isWildcard(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}
