package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"tessel/internal/clusterversion"
	"tessel/internal/gcpacer"
	"tessel/internal/membership"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/server/malloc"
	_ "tessel/internal/server/sysmon" // It acts before main.
	"tessel/internal/transport"
)

// maxReadySilence is longer than the election of a meta leader.
const maxReadySilence = 10 * time.Second

// node holds what all roles have, for one run under one identity.
type node struct {
	config      Config
	description *protocol.Node
	// listener serves SQL on a gateway, and is peerListener on other nodes.
	listener, peerListener net.Listener
	registry               *prometheus.Registry
	client                 *transport.Client
	meta                   *metaclient.Client
	// adminHandlers holds the paths of the HTTP port that only its administrator may use.
	adminHandlers http.ServeMux
	isReady       atomic.Bool
	// isCatchingUp makes /ready fail although isReady is set.
	isCatchingUp atomic.Bool
	// diskSpace is nil until the disk monitor has a sample.
	diskSpace atomic.Pointer[protocol.DiskSpace]
	// member and prepareShutdown are set before isReady.
	member          *membership.Member
	prepareShutdown func(context.Context)

	// tasks holds the goroutines that use the node's components. The first error ends the run.
	tasks *errgroup.Group
	// cleanups run in reverse order, after tasks.
	cleanups           []func() error
	priorityFailureLog sync.Once
}

// runNode calls start, which adds tasks and cleanups, and returns when they have ended.
func runNode(ctx context.Context, config Config, role protocol.NodeRole, start func(context.Context, *node) error) error {
	if err := config.complete(role); err != nil {
		return err
	}
	if config.NewRegistry == nil {
		config.NewRegistry = prometheus.NewRegistry
	}
	tasks, runCtx := errgroup.WithContext(context.WithoutCancel(ctx))
	running := &node{config: config, registry: config.NewRegistry(), tasks: tasks}
	if role != protocol.NodeRole_NODE_ROLE_META && running.ownsProcess() {
		limitProcessors(config.MemoryLimit)
	}
	tasks.Go(func() error {
		if err := running.open(runCtx, role); err != nil {
			return err
		}
		return start(runCtx, running)
	})
	tasks.Go(func() error { return running.awaitShutdown(runCtx, ctx) })
	err := tasks.Wait()
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil
	}
	for _, cleanup := range slices.Backward(running.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

func (n *node) addCleanup(cleanup func()) {
	n.cleanups = append(n.cleanups, func() error { cleanup(); return nil })
}

func (n *node) open(ctx context.Context, role protocol.NodeRole) (err error) {
	n.reportCredentials()
	peerNetwork := n.config.newPeerNetwork()
	listenNetwork := peerNetwork
	if role == protocol.NodeRole_NODE_ROLE_GATEWAY {
		// The PostgreSQL protocol negotiates TLS itself.
		listenNetwork = n.config.getClientNetwork()
	}
	if n.listener, err = n.listen(listenNetwork, n.config.Listen); err != nil {
		return err
	}
	address := cmp.Or(n.config.Advertise, n.config.Listen)
	if _, port, _ := net.SplitHostPort(address); port == "0" {
		address = n.listener.Addr().String()
	}
	name := role.Label() + "-" + address
	hostname, err := os.Hostname()
	if err == nil && isWildcard(address) {
		name += "-" + hostname
	}
	n.description = &protocol.Node{Role: role, Name: cmp.Or(n.config.Name, name), Address: address, Zone: n.config.Zone, Machine: n.config.Machine}
	n.description.NewestVersion = uint32(cmp.Or(n.config.NewestClusterVersion, clusterversion.Newest))
	n.description.CoreCount = uint32(cmp.Or(n.config.CoreCount, runtime.NumCPU()))
	if n.peerListener = n.listener; role == protocol.NodeRole_NODE_ROLE_GATEWAY {
		n.description.Listener = hostname + " " + n.listener.Addr().String()
		if n.peerListener, err = n.listen(peerNetwork, n.config.PeerListen); err != nil {
			return err
		}
	}

	n.registerNodeMetrics()

	n.client = transport.NewClient(peerNetwork)
	n.addCleanup(n.client.Close)
	if n.config.HTTPListen == "" {
		return nil
	}
	return n.serveHTTP(ctx)
}

func (n *node) reportCredentials() {
	if n.config.Credentials == nil {
		n.config.Logger.Info("the node has no credentials: it authenticates no client or peer, and encrypts nothing")
		return
	}
	promauto.With(n.registry).NewGauge(prometheus.GaugeOpts{
		Name: "tessel_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate or its authority expires.",
	}).Set(float64(n.config.Credentials.ExpiryTime.Unix()))
}

func (n *node) listen(network transport.Network, address string) (net.Listener, error) {
	listener, err := network.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	n.addCleanup(func() { _ = listener.Close() }) // Its server has usually closed it.
	return listener, nil
}

// serveTransport returns a server that stops before any cleanup runs, so that no handler uses a closed component.
func (n *node) serveTransport(ctx context.Context) *transport.Server {
	server := transport.NewServer(n.config.Logger)
	server.Identity = n.client.Identity
	server.Identity.SetNodeID(n.description.NodeId)
	server.Serve(n.peerListener)
	n.tasks.Go(func() error {
		<-ctx.Done()
		server.Close()
		return nil
	})
	return server
}

// markReady makes /ready succeed. prepareShutdown runs before a graceful stop, while the node still serves.
func (n *node) markReady(member *membership.Member, prepareShutdown func(context.Context)) {
	member.Conditions.HasOwnMachine.Store(n.config.CoreCount == 0 && n.description.Role != protocol.NodeRole_NODE_ROLE_META)
	n.member, n.prepareShutdown = member, prepareShutdown
	n.isReady.Store(true)
	n.config.Logger.Info("node is ready", "role", n.description.Role.Label(), "node_id", n.description.NodeId, "address", n.description.Address)
}

// checkReadiness returns why the node should get no new clients, or nil.
func (n *node) checkReadiness() error {
	if !n.isReady.Load() {
		return errors.New("the node has not joined its cluster, or is stopping")
	}
	if len(n.member.Conditions.GetQuarantinedSpans()) > 0 {
		return errors.New("some replicas of the node are quarantined: run tessel verify --repair")
	}
	if n.isCatchingUp.Load() {
		return errors.New("some replicas of the node have not caught up since its start")
	}
	if silence := n.member.MeasureSilence(); silence > maxReadySilence {
		return fmt.Errorf("the meta group has accepted no heartbeat for %s", silence.Round(time.Second))
	}
	return nil
}

// ownsProcess reports whether the node may change settings of the Go runtime. One on an in-memory network shares its process.
func (n *node) ownsProcess() bool { return n.config.Network == (transport.TCP{}) }

// getDivisibleMemory returns the bytes of the memory limit that the node divides among its caches and pools.
func (n *node) getDivisibleMemory() int64 {
	if !n.ownsProcess() {
		return n.config.MemoryLimit
	}
	return n.config.MemoryLimit - min(overheadBytes, n.config.MemoryLimit/overheadDivisor)
}

// limitHeap gives the Go heap what the memory limit leaves beside the engine's cache, which Pebble
// allocates outside the heap.
func (n *node) limitHeap(ctx context.Context, cacheBytes int64) {
	if n.ownsProcess() {
		malloc.FixThresholds()
		ballastLimitBytes := min(int64(runtime.GOMAXPROCS(0))*ballastBytesPerCore, maxBallastBytes)
		if n.description.Role == protocol.NodeRole_NODE_ROLE_GATEWAY {
			ballastLimitBytes = maxGatewayBallastBytes
		}
		ballast, advised, adviceErr := limitHeap(n.config.MemoryLimit-cacheBytes, ballastLimitBytes)
		n.addCleanup(func() { runtime.KeepAlive(ballast) })
		// Stores collect at different times, so that a hedge finds a replica that does not. See journal/scan-tail.md.
		if os.Getenv("GOGC") == "" && n.description.Role != protocol.NodeRole_NODE_ROLE_STORE {
			n.tasks.Go(func() error {
				gcpacer.Run(ctx)
				return nil
			})
			n.tasks.Go(func() error {
				heapGoal{role: n.description.Role, limitBytes: n.config.MemoryLimit, ballastBytes: int64(len(ballast))}.run(ctx)
				return nil
			})
		}
		if os.Getenv("GOMEMLIMIT") == "" {
			limiter := heapLimiter{limitBytes: n.config.MemoryLimit, maxHeapBytes: n.config.MemoryLimit - cacheBytes, ballastBytes: int64(len(ballast))}
			n.tasks.Go(func() error { return limiter.run(ctx) })
		}
		if adviceErr != nil {
			n.config.Logger.Debug("the heap gets no huge pages", "cause", adviceErr)
			return
		} else if cacheBytes > 0 {
			malloc.UseHugePages()
		}
		n.tasks.Go(func() error {
			prefaultHeap(ctx, advised, func() int64 { return readRetainedHeapBytes() - heapPaddingBytes - int64(len(ballast)) })
			return nil
		})
	}
}
