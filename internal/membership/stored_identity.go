package membership

import (
	"context"

	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/transport"
)

// ReadIdentity returns the identity in engine, which is empty before the first Open.
func ReadIdentity(engine *storage.Engine) (*protocol.NodeIdentity, error) {
	identity := &protocol.NodeIdentity{}
	_, err := storage.ReadRecord(engine, makeIdentityKey(), identity)
	return identity, err
}

// ServeIdentity lets other nodes call ReadIdentity, also before this one has joined.
func ServeIdentity(server *transport.Server, engine *storage.Engine) {
	protocol.GetNodeIdentity.Handle(server, func(context.Context, *protocol.MetaAck) (*protocol.NodeIdentity, error) {
		return ReadIdentity(engine)
	})
}
