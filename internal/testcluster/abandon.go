package testcluster

import (
	"context"

	"tessel/internal/membership/abandon"
	"tessel/internal/transport"
)

// Abandon runs "tessel node abandon" on the host "operator", and returns the number of resumed replicas.
func (c *Cluster) Abandon(targets ...string) (replicaCount int, err error) {
	return c.AbandonWithOptions(c.t.Context(), abandon.Options{Targets: targets, Print: func(line string) { c.t.Log(line) }})
}

// AbandonWithOptions sets options.MetaAddresses.
func (c *Cluster) AbandonWithOptions(ctx context.Context, options abandon.Options) (replicaCount int, err error) {
	client := transport.NewClient(c.Network.Host("operator"))
	defer client.Close()
	options.MetaAddresses = ListMetaAddresses(len(c.ListNames("meta")))
	return abandon.Run(ctx, client, options)
}
