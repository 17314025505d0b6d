package server

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
)

const foreignMetaLogInterval = 10 * time.Second

// startMetaClient sets n.meta. A node whose clusterID is 0 takes that of the first meta node that answers.
func (n *node) startMetaClient(ctx context.Context, clusterID uint64) {
	n.client.Identity.SetClusterID(clusterID)
	n.meta = metaclient.New(n.client, n.config.Join)
	n.addCleanup(n.meta.Close)
	n.tasks.Go(func() error { return n.watchForeignMajority(ctx) })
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
