package testcluster

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

// Client is what a gateway has below SQL. It sends no heartbeats, so it holds no safe point.
type Client struct {
	Transport    *transport.Client
	Meta         *metaclient.Client
	Router       *routing.Router
	Transactions *txn.Client
}

// NewClient returns a client on the named host of the network. The test's cleanup closes it.
func (c *Cluster) NewClient(host string) *Client { return c.newClient(host, c.Network.Host(host)) }

func (c *Cluster) newClient(host string, network transport.Network) *Client {
	client := &Client{Transport: transport.NewClient(network)}
	client.Meta = metaclient.New(client.Transport, c.metaAddresses)
	client.Router = routing.NewRouter(client.Meta, client.Transport)
	client.Router.StartWatch()
	client.Transactions = txn.NewClient(client.Meta, client.Router, c.logger.With("node", host), nil)
	for _, cleanup := range []func(){client.Transport.Close, client.Meta.Close, client.Router.Close, client.Transactions.Close} {
		c.t.Cleanup(cleanup)
	}
	return client
}

// ListRegions returns meta's routing table.
func (c *Cluster) ListRegions() []*routing.Region {
	c.t.Helper()
	statuses, err := c.Meta.ListRegions(c.t.Context(), keys.FullSpan())
	require.NoError(c.t, err)
	regions := make([]*routing.Region, len(statuses))
	for i, status := range statuses {
		regions[i] = routing.NewRegion(status.Route)
	}
	return regions
}

// FindRegion returns the region that contains key in meta's routing table.
func (c *Cluster) FindRegion(key keys.Key) (region *routing.Region) {
	c.t.Helper()
	c.WaitUntil("a region contains "+keys.Format(key), func() bool {
		if statuses, err := c.Meta.ListRegions(c.t.Context(), keys.PointSpan(key)); err == nil && len(statuses) == 1 {
			region = routing.NewRegion(statuses[0].Route)
		}
		return region != nil
	})
	return region
}

// GetStoreName returns the name of the store with the ID.
func (c *Cluster) GetStoreName(id protocol.NodeID) string { return c.Meta.FindStore(id).GetName() }

// GetMetaLeaderName returns the name of the last meta leader that Client has heard of.
func (c *Cluster) GetMetaLeaderName() string {
	return strings.TrimSuffix(c.Meta.LeaderAddress(), nodePort)
}

// NewConnConfig returns the configuration of a pgx connection from the host "client" to the gateway.
func (c *Cluster) NewConnConfig(gatewayName string) *pgx.ConnConfig {
	config, err := pgx.ParseConfig(formatURL(gatewayName + nodePort))
	require.NoError(c.t, err)
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.Network.Host("client").Dial(ctx, address)
	}
	return config
}

// Connect waits for the gateway, and returns a connection that the test's cleanup closes.
func (c *Cluster) Connect(gatewayName string) (connection *pgx.Conn) {
	c.t.Helper()
	c.WaitUntil(gatewayName+" accepts connections", func() bool {
		var err error
		connection, err = pgx.ConnectConfig(c.t.Context(), c.NewConnConfig(gatewayName))
		return err == nil
	})
	c.t.Cleanup(func() { _ = connection.Close(context.Background()) }) // The gateway may have stopped.
	return connection
}

// ServeOnLoopback forwards a free loopback port to the gateway, for clients such as psql, and
// returns its URL. It does not work inside a synctest bubble.
func (c *Cluster) ServeOnLoopback(gatewayName string) (url string) {
	c.t.Helper()
	c.Connect(gatewayName)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	var forwarders sync.WaitGroup
	c.t.Cleanup(func() {
		_ = listener.Close()
		forwarders.Wait()
	})
	forwarders.Go(func() {
		for {
			outer, err := listener.Accept()
			if err != nil {
				return
			}
			inner, err := c.Network.Host("client").Dial(c.t.Context(), gatewayName+nodePort)
			if err != nil {
				_ = outer.Close()
				continue
			}
			forwarders.Go(func() { forward(c.t.Context(), inner, outer) })
			forwarders.Go(func() { forward(c.t.Context(), outer, inner) })
		}
	})
	return formatURL(listener.Addr().String())
}

// forward copies until either side fails or ctx ends. The client under test reports what went wrong.
func forward(ctx context.Context, destination, source net.Conn) {
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	_, _ = io.Copy(destination, source)
	_ = destination.Close()
}

func formatURL(address string) string {
	return "postgres://tessel@" + address + "/tessel?sslmode=disable"
}
