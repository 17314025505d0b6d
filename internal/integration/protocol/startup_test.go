package protocol_test

import (
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestSilentClientsAreBoundedAndDisconnected(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const maxStartupCount, startupTimeout = 1024, 10 * time.Second
		config, startTime := f.NewConnConfig("gateway-1"), time.Now()
		sockets := make([]net.Conn, maxStartupCount+1)
		for i := range sockets {
			var err error
			sockets[i], err = config.DialFunc(t.Context(), "tcp", fmt.Sprintf("%s:%d", config.Host, config.Port))
			require.NoError(t, err)
			synctest.Wait()
		}
		f.First.RequireResult(harness.ReadBalance, "100")
		// The last client is accepted only when another has timed out.
		for i, socket := range sockets {
			_, err := io.ReadAll(socket)
			require.NoError(t, err)
			require.Equal(t, time.Duration(1+i/maxStartupCount)*startupTimeout, time.Since(startTime).Round(time.Second), i)
			require.NoError(t, socket.Close())
		}
		f.First.RequireResult(harness.ReadBalance, "100")
	})
}
