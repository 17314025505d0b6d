package metaclient

import (
	"tessel/internal/ownership"
	"tessel/internal/protocol"
)

type ownerList struct {
	gateways    *ownership.Gateways
	fingerprint uint64
}

func newOwnerList(nodes []*protocol.Node, fingerprint uint64) *ownerList {
	return &ownerList{gateways: ownership.NewGateways(nodes), fingerprint: fingerprint}
}

// GetGateways returns the active gateways as of this node's last heartbeat. The pointer changes whenever they do.
func (c *Client) GetGateways() *ownership.Gateways { return c.owners.Load().gateways }

// GetStoreCount returns the number of stores that have joined the cluster.
func (c *Client) GetStoreCount() int { return max(int(c.storeCount.Load()), len(*c.GetDirectory())) }
