package server

import (
	"context"
	"net"
	"time"

	"tessel/internal/membership"
	"tessel/internal/meta/relay"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

// spillLimit bounds the bytes of the temporary files of a gateway or a store.
const spillLimit = 64 << 30

const metaDialTimeout, metaRedialDelay = 4 * time.Second, 100 * time.Millisecond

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
	router.MaxFanOut = config.MaxFanOut
	peerServer := node.serveTransport(ctx)
	metaRelay := relay.New(peerServer, node.meta, router)
	node.tasks.Go(func() error {
		metaRelay.Run(ctx)
		return nil
	})
	var err error
	if node.description.PeerAddress, err = node.findPeerAddress(ctx); err != nil {
		return err
	}
	router.ServeAsOwner(peerServer, node.description.PeerAddress)
	router.StartWatch()
	member, err := membership.Open(node.description, nil, node.meta, config.Logger)
	if err != nil {
		return err
	}
	if _, err := member.Join(ctx); err != nil {
		return err
	}
	peerServer.Identity.SetNodeID(node.description.NodeId)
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
	return node.serveSQL(ctx, router, peerServer, stopping)
}

// findPeerAddress returns the address at which other nodes reach a gateway's peerListener. If that listens on all
// interfaces and no host is advertised, the host is the local address of a connection to a meta node.
func (n *node) findPeerAddress(ctx context.Context) (string, error) {
	_, port, err := net.SplitHostPort(n.peerListener.Addr().String())
	if err != nil {
		return "", err
	}
	address := n.config.PeerListen
	if isWildcard(address) {
		address = n.description.Address
	}
	for attempt := 0; isWildcard(address); attempt++ {
		dialCtx, cancel := context.WithTimeout(ctx, metaDialTimeout)
		conn, err := n.config.Network.Dial(dialCtx, n.config.Join[attempt%len(n.config.Join)])
		cancel()
		if err == nil {
			address = conn.LocalAddr().String()
			_ = conn.Close() // It has carried no data.
		} else if !timeutil.Sleep(ctx, metaRedialDelay) {
			return "", ctx.Err()
		}
	}
	host, _, err := net.SplitHostPort(address)
	return net.JoinHostPort(host, port), err
}
