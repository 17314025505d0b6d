package transport

import (
	"fmt"
	"sync/atomic"
)

// Identity names a node and its cluster. An ID that is not known yet is 0, and matches any other.
// It is safe for concurrent use.
type Identity struct {
	clusterID, nodeID atomic.Uint64
}

// GetClusterID returns the cluster's ID, or 0.
func (i *Identity) GetClusterID() uint64 { return i.clusterID.Load() }

// SetClusterID does nothing if the cluster's ID is already known.
func (i *Identity) SetClusterID(id uint64) {
	if i.clusterID.Load() == 0 {
		i.clusterID.CompareAndSwap(0, id)
	}
}

// SetNodeID sets the ID that frames for a particular node must have.
func (i *Identity) SetNodeID(id uint64) { i.nodeID.Store(id) }

// ForeignClusterError reports a peer that belongs to another cluster.
type ForeignClusterError struct {
	ClusterID, PeerClusterID uint64
}

func (e *ForeignClusterError) Error() string {
	return fmt.Sprintf("this node belongs to cluster %d, but its peer to cluster %d", e.ClusterID, e.PeerClusterID)
}

func areDifferentIDs(a, b uint64) bool { return a != b && a != 0 && b != 0 }

// checkFrame fails for a received frame from another cluster, or for another node.
func (i *Identity) checkFrame(header frameHeader) error {
	if clusterID := i.clusterID.Load(); areDifferentIDs(clusterID, header.clusterID) {
		return &ForeignClusterError{ClusterID: clusterID, PeerClusterID: header.clusterID}
	} else if nodeID := i.nodeID.Load(); areDifferentIDs(nodeID, header.nodeID) {
		return fmt.Errorf("a message for node %d has reached node %d", header.nodeID, nodeID)
	}
	return nil
}

// ToNode returns the method with calls that only the node with the ID serves. Another fails them with ErrNotSent.
func (m Method[Request, Response]) ToNode(id uint64) Method[Request, Response] {
	m.nodeID = id
	return m
}

// ToNode returns the stream with messages that only the node with the ID handles.
func (s Stream[Message]) ToNode(id uint64) Stream[Message] {
	s.nodeID = id
	return s
}

// NewAnonymousClient returns a client on the same network that has no identity yet.
func (c *Client) NewAnonymousClient() *Client { return NewClient(c.network) }
