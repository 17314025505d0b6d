package server

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const foreignMetaLogInterval = 10 * time.Second

// startMetaClient sets n.meta. If clusterID is 0, a store or gateway first discovers it. A meta node must
// answer its peers meanwhile, so meta.Open discovers it, and then connects the client.
func (n *node) startMetaClient(ctx context.Context, clusterID uint64) error {
	n.client.Identity.SetClusterID(clusterID)
	if clusterID == 0 && n.description.Role != protocol.NodeRole_NODE_ROLE_META {
		startTime, log := time.Now(), rate.Sometimes{Interval: metaclient.UnavailableTimeout}
		err := metaclient.DiscoverClusterID(ctx, n.client, n.config.Join, func(err error) {
			if time.Since(startTime) >= metaclient.UnavailableTimeout {
				log.Do(func() { n.config.Logger.Warn("waiting for the meta group", "error", err) })
			}
		})
		if err != nil {
			return err
		}
	}
	if n.description.Role == protocol.NodeRole_NODE_ROLE_STORE {
		n.meta = metaclient.NewForStore(n.client, n.config.Join, n.description, routing.GetSmallClusterLimit(n.config.MaxFanOut))
	} else {
		n.meta = metaclient.NewUnconnected(n.client, n.config.Join)
	}
	if n.client.Identity.GetClusterID() != 0 {
		n.meta.Connect()
	}
	n.addCleanup(n.meta.Close)
	n.tasks.Go(func() error { return n.watchForeignMajority(ctx) })
	return nil
}

// watchForeignMajority ends the node if most meta nodes belong to another cluster, unless their directories
// are the likelier mistake: these addresses have accepted this store before, or a lone meta node has accepted any node.
func (n *node) watchForeignMajority(ctx context.Context) error {
	log := rate.Sometimes{Interval: foreignMetaLogInterval}
	for {
		err := n.meta.WaitForForeignMajority(ctx)
		if err == nil {
			return nil
		} else if !n.isReady.Load() || n.description.Role != protocol.NodeRole_NODE_ROLE_STORE && len(err.Addresses) > 1 {
			return err
		}
		log.Do(func() { n.config.Logger.Error("waiting for the meta nodes of this cluster", "error", err) })
	}
}
