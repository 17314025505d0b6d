package testcluster_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// All gateways use the rows of one region, but only its stores' owners and standbys reach them.
func TestLockRequestsAndPointReadsAddNoPeersToAStore(t *testing.T) {
	const gatewayCount, clientCount, requestCount = 4, 16, 10
	runFleet(t, smallFleetMachineCount, gatewayCount, func(t *testing.T, f *fleet) {
		connections := make([]*pgx.Conn, clientCount)
		for i := range connections {
			connections[i] = f.Connect(fmt.Sprint("gateway-", i%gatewayCount+1))
		}
		_, err := connections[0].Exec(t.Context(), fmt.Sprintf("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(0, %d)", clientCount))
		require.NoError(t, err)
		sendQueries := func(format string, count int) {
			var clients sync.WaitGroup
			for i, connection := range connections {
				clients.Go(func() {
					for range count {
						_, err := connection.Exec(t.Context(), fmt.Sprintf(format, i))
						assert.NoError(t, err)
					}
				})
			}
			clients.Wait()
		}
		time.Sleep(10 * time.Second) // Placement moves the new region.
		for _, format := range []string{"BEGIN; SELECT FROM accounts WHERE id = %d FOR UPDATE; ROLLBACK", "SELECT FROM accounts WHERE id = %d"} {
			sendQueries(format, 2)
			load := f.measurePhase(format, func() { sendQueries(format, requestCount) })
			_, gatewayPeerCount := load.packets.findMaximums("store", "gateway")
			assert.LessOrEqual(t, gatewayPeerCount, 2, format)
		}
	})
}
