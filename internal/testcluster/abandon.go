package testcluster

import (
	"tessel/internal/membership/abandon"
	"tessel/internal/transport"
)

// Abandon runs "tessel node abandon" on the host "operator", and returns the number of resumed replicas.
func (c *Cluster) Abandon(targets ...string) (replicaCount int, err error) {
	client := transport.NewClient(c.Network.Host("operator"))
	defer client.Close()
	return abandon.Run(c.t.Context(), client, abandon.Options{
		MetaAddresses: ListMetaAddresses(len(c.ListNames("meta"))), Targets: targets, Print: func(line string) { c.t.Log(line) },
	})
}
