package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/transport"
)

const httpHeaderTimeout = 10 * time.Second

// node holds what all roles have, for one run under one identity.
type node struct {
	config      Config
	description *protocol.Node
	listener    net.Listener
	registry    *prometheus.Registry
	client      *transport.Client
	meta        *metaclient.Client

	// tasks holds the goroutines that use the node's components. The first error ends the run.
	tasks *errgroup.Group
	// cleanups run in reverse order, after tasks.
	cleanups []func() error
}

// runNode calls start, which adds tasks and cleanups, and returns when they have ended.
func runNode(ctx context.Context, config Config, role protocol.NodeRole, start func(context.Context, *node) error) error {
	if err := config.complete(role); err != nil {
		return err
	}
	if config.NewRegistry == nil {
		config.NewRegistry = prometheus.NewRegistry
	}
	tasks, runCtx := errgroup.WithContext(ctx)
	running := &node{config: config, registry: config.NewRegistry(), tasks: tasks}
	tasks.Go(func() error {
		if err := running.open(runCtx, role); err != nil {
			return err
		}
		return start(runCtx, running)
	})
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
	if n.listener, err = n.listen(n.config.Listen); err != nil {
		return err
	}
	address := cmp.Or(n.config.Advertise, n.config.Listen)
	if _, port, _ := net.SplitHostPort(address); port == "0" {
		address = n.listener.Addr().String()
	}
	name := role.Label() + "-" + address
	if hostname, err := os.Hostname(); err == nil && isWildcard(address) {
		name += "-" + hostname
	}
	n.description = &protocol.Node{Role: role, Name: cmp.Or(n.config.Name, name), Address: address, Zone: n.config.Zone}

	n.client = transport.NewClient(n.config.Network)
	n.addCleanup(n.client.Close)
	n.meta = metaclient.New(n.client, n.config.Join)
	n.addCleanup(n.meta.Close)
	if n.config.HTTPListen == "" {
		return nil
	}
	return n.serveHTTP(ctx)
}

func (n *node) listen(address string) (net.Listener, error) {
	listener, err := n.config.Network.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, err)
	}
	n.addCleanup(func() { _ = listener.Close() }) // Its server has usually closed it.
	return listener, nil
}

// serveTransport returns a server that stops before any cleanup runs, so that no handler uses a closed component.
func (n *node) serveTransport(ctx context.Context) *transport.Server {
	server := transport.NewServer(n.config.Logger)
	server.Serve(n.listener)
	n.tasks.Go(func() error {
		<-ctx.Done()
		server.Close()
		return nil
	})
	return server
}

func (n *node) serveHTTP(ctx context.Context) error {
	listener, err := n.listen(n.config.HTTPListen)
	if err != nil {
		return err
	}
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	handlers := http.NewServeMux()
	handlers.Handle("GET /metrics", promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{}))
	handlers.HandleFunc("GET /debug/pprof/", pprof.Index)
	handlers.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	handlers.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: handlers, ReadHeaderTimeout: httpHeaderTimeout}
	n.tasks.Go(func() error {
		if err := server.Serve(listener); ctx.Err() == nil {
			return fmt.Errorf("serve HTTP: %w", err)
		}
		return nil
	})
	n.tasks.Go(func() error {
		<-ctx.Done()
		return server.Close()
	})
	return nil
}

// limitHeap gives the Go heap what the memory limit leaves beside the engine's cache, which Pebble
// allocates outside the heap. A node on an injected network shares its process, and changes nothing.
func (n *node) limitHeap(cacheBytes int64) {
	if n.config.Network == (transport.TCP{}) {
		limitHeap(n.config.MemoryLimit - cacheBytes)
	}
}
