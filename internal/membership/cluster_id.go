package membership

import (
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// ReadClusterID returns the ID of the cluster that the node with engine has joined, or 0.
func ReadClusterID(engine *storage.Engine) (uint64, error) {
	identity := &protocol.NodeIdentity{}
	_, err := storage.ReadRecord(engine, makeIdentityKey(), identity)
	return identity.ClusterId, err
}
