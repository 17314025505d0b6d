package server_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/credentials"
	"tessel/internal/server"
	"tessel/internal/transport"
	"tessel/internal/transport/memnet"
)

func TestHTTPOutsideLoopbackNeedsTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := credentials.Directory(t.TempDir())
		require.NoError(t, directory.Create([]string{"node"}, time.Hour))
		secrets, err := credentials.LoadNode(directory.GetNodePath())
		require.NoError(t, err)
		config := newConfig()
		config.Credentials, config.IsInsecure, config.HTTPListen = secrets, false, "node:2"
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		running.Go(func() { assert.NoError(t, server.RunMeta(ctx, config)) })
		synctest.Wait()

		httpTransport := newHTTPTransport(config.Network)
		httpTransport.TLSClientConfig = &tls.Config{RootCAs: secrets.NewPeerTLSConfig().RootCAs}
		client := &http.Client{Transport: httpTransport}
		for url, expected := range map[string]int{
			"https://metrics:" + secrets.HTTPMetricsPassword + "@node:2/metrics": http.StatusOK,
			"https://node:2/metrics": http.StatusUnauthorized,
			"https://node:2/ready":   http.StatusServiceUnavailable,
			"http://node:2/health":   http.StatusBadRequest,
		} {
			response, err := client.Get(url)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, url)
		}
	})
}

func TestGatewayIsNotReadyWithoutTheMetaGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, metaConfig := memnet.New(), newConfig()
		metaConfig.Network, metaConfig.Join = network.Host("node"), []string{"node:1"}
		gatewayConfig := metaConfig
		gatewayConfig.Network, gatewayConfig.SQLListen, gatewayConfig.HTTPListen = network.Host("gateway"), "gateway:1", "gateway:2"
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		running.Go(func() { assert.NoError(t, server.RunMeta(ctx, metaConfig)) })
		running.Go(func() { assert.NoError(t, server.RunGateway(ctx, gatewayConfig)) })
		client := &http.Client{Transport: newHTTPTransport(gatewayConfig.Network)}
		requireStatusAfter := func(delay time.Duration, path string, expected int) {
			time.Sleep(delay)
			response, err := client.Get("http://gateway:2" + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode)
		}

		requireStatusAfter(5*time.Second, "/ready", http.StatusOK)
		network.Partition([]string{"gateway"}, []string{"node"})
		requireStatusAfter(5*time.Second, "/ready", http.StatusOK)
		requireStatusAfter(6*time.Second, "/ready", http.StatusServiceUnavailable)
		requireStatusAfter(0, "/health", http.StatusOK)
		network.Heal()
		requireStatusAfter(5*time.Second, "/ready", http.StatusOK)
	})
}

func newHTTPTransport(network transport.Network) *http.Transport {
	return &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) },
	}
}

func TestNodeWithoutCredentialsRefusesOtherHostNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.Network, config.HTTPListen = memnet.New().Host("localhost"), "localhost:2"
		config.Listen, config.Join = "localhost:1", nil
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		running.Go(func() { assert.NoError(t, server.RunMeta(ctx, config)) })
		synctest.Wait()
		for host, expected := range map[string]int{"localhost": http.StatusOK, "[::1]:2": http.StatusOK, "site.invalid:2": http.StatusForbidden} {
			request, err := http.NewRequest(http.MethodGet, "http://localhost:2/debug/pprof/", nil)
			require.NoError(t, err)
			request.Host = host
			response, err := newHTTPTransport(config.Network).RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, host)
		}
	})
}
