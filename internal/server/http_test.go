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

		client := &http.Client{Transport: &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: secrets.NewPeerTLSConfig().RootCAs}, DisableKeepAlives: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return config.Network.Dial(ctx, address)
			},
		}}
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
