package server

import (
	"context"

	"tessel/internal/meta"
	"tessel/internal/protocol"
)

// maxMetaCacheSize is small, because a meta node reads its engine only when it starts.
const maxMetaCacheSize = 64 << 20

// RunMeta runs a meta node until ctx ends or the node fails.
func RunMeta(ctx context.Context, config Config) error {
	return runNodeWithDisk(ctx, config, protocol.NodeRole_NODE_ROLE_META, startMeta)
}

func startMeta(ctx context.Context, node *node) error {
	config := node.config
	engine, member, err := node.openEngine(ctx, min(config.MemoryLimit/4, maxMetaCacheSize), nil)
	if err != nil {
		return err
	}
	service, err := meta.Open(ctx, meta.Config{
		Node:              node.description,
		DiskCounter:       member.DiskCounter(),
		Addresses:         config.Join,
		RegionSizeBytes:   uint64(config.RegionSize),
		Retention:         config.Retention,
		MergeHoldTime:     config.MergeHoldTime,
		MaxFanOut:         config.MaxFanOut,
		StoreDownTime:     config.StoreDownTime,
		InitialStoreCount: config.InitialStoreCount,
		IsPlacementPaused: config.IsPlacementPaused,
		GetClockOffset:    config.GetClockOffset,
		Engine:            engine,
		SyncCounter:       node.findSyncCounterDirectory(),
		Server:            node.serveTransport(ctx),
		Client:            node.client,
		Meta:              node.meta,
		Logger:            config.Logger,
		Registerer:        node.registry,
	})
	if err != nil {
		return err
	}
	node.addCleanup(service.Close)
	if _, err := member.Join(ctx); err != nil {
		return err
	}
	node.delayReadiness(ctx, service.IsVoter)
	node.markReady(member, service.HandOverLeadership)
	return member.Run(ctx, nil)
}
