package server

import (
	"cmp"
	"context"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/gateway"
	"tessel/internal/membership"
	"tessel/internal/pgwire"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// spillLimit bounds the bytes of the temporary files of a gateway or a store.
const spillLimit = 64 << 30

// RunGateway runs a gateway until ctx ends or the node fails. Connections wait until it has joined the cluster.
func RunGateway(ctx context.Context, config Config) error {
	return runNode(ctx, config, protocol.NodeRole_NODE_ROLE_GATEWAY, startGateway)
}

func startGateway(ctx context.Context, node *node) error {
	config := node.config
	node.limitHeap(ctx, 0)
	if err := node.startMetaClient(ctx, 0); err != nil {
		return err
	}
	router := routing.NewRouter(node.meta, node.client)
	node.addCleanup(router.Close)
	router.MaxFanOut = cmp.Or(config.MaxFanOut, router.MaxFanOut)
	router.StartWatch()
	member, err := membership.Open(node.description, nil, node.meta, config.Logger)
	if err != nil {
		return err
	}
	if _, err := member.Join(ctx); err != nil {
		return err
	}
	node.tasks.Go(func() error { return member.Run(ctx, nil) })
	stopping, served := make(chan struct{}), make(chan struct{})
	defer close(served)
	node.markReady(member, func(ctx context.Context) {
		member.Conditions.IsStopping.Store(true)
		close(stopping)
		select {
		case <-served:
		case <-ctx.Done():
		}
	})
	var spillDirectory *spill.Directory
	if config.DataDir != "" {
		spillDirectory = &spill.Directory{FS: node.newReservingFS(), Path: config.DataDir, Limit: spillLimit}
	}
	var throttle *admission.Throttle
	if node.ownsProcess() {
		throttle = admission.NewThrottle(exec.GetMaxWorkerCount())
	}
	return gateway.Serve(ctx, gateway.Config{
		Shutdown: pgwire.Shutdown{Start: stopping, Delay: config.ShutdownDelay}, FS: config.FS, GroupLimits: config.GroupLimits,
		SpillDirectory: spillDirectory, Credentials: config.Credentials, AllowsCommitFaults: config.AllowsCommitFaults,
		AdminHandlers: &node.adminHandlers, Version: config.Version, Node: node.description, SlowQueryThreshold: config.SlowQueryThreshold,
		Meta: node.meta, Router: router, MemoryLimit: node.getDivisibleMemory(), Throttle: throttle, Logger: config.Logger, Registerer: node.registry,
	}, node.listener)
}
