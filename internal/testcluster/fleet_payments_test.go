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

const lockQueryFormat, readQueryFormat = "BEGIN; SELECT FROM accounts WHERE id = %d FOR UPDATE; ROLLBACK", "SELECT FROM accounts WHERE id = %d"

// accountClients has a connection for each row of the table accounts, which has one region.
type accountClients []*pgx.Conn

func connectAccountClients(t *testing.T, f *fleet, gatewayCount, clientCount int) accountClients {
	clients := make(accountClients, clientCount)
	for i := range clients {
		clients[i] = f.Connect(fmt.Sprint("gateway-", i%gatewayCount+1))
	}
	_, err := clients[0].Exec(t.Context(), fmt.Sprintf("CREATE TABLE accounts (id int PRIMARY KEY, note text); INSERT INTO accounts (id) SELECT generate_series(0, %d)", clientCount))
	require.NoError(t, err)
	time.Sleep(10 * time.Second) // Placement moves the new region.
	return clients
}

// sendQueries has each client send format with its index count times.
func (c accountClients) sendQueries(t *testing.T, format string, count int) {
	var senders sync.WaitGroup
	for i, connection := range c {
		senders.Go(func() {
			for range count {
				_, err := connection.Exec(t.Context(), fmt.Sprintf(format, i))
				assert.NoError(t, err)
			}
		})
	}
	senders.Wait()
}

// All gateways use the rows of one region, but only its stores' owners and standbys reach them.
func TestLockRequestsAndPointReadsAddNoPeersToAStore(t *testing.T) {
	const gatewayCount, clientCount, requestCount = 4, 16, 10
	runFleet(t, smallFleetMachineCount, gatewayCount, func(t *testing.T, f *fleet) {
		clients := connectAccountClients(t, f, gatewayCount, clientCount)
		for _, format := range []string{lockQueryFormat, readQueryFormat} {
			clients.sendQueries(t, format, 2)
			load := f.measurePhase(format, func() { clients.sendQueries(t, format, requestCount) })
			_, gatewayPeerCount := load.packets.findMaximums("store", "gateway")
			assert.LessOrEqual(t, gatewayPeerCount, 2, format)
		}
	})
}

func TestRequestsOfAHotStoreShareItsPackets(t *testing.T) {
	const gatewayCount, clientCount, requestCount = 4, 128, 20
	runFleet(t, smallFleetMachineCount, gatewayCount, func(t *testing.T, f *fleet) {
		clients := connectAccountClients(t, f, gatewayCount, clientCount)
		for _, format := range []string{lockQueryFormat, readQueryFormat} {
			clients.sendQueries(t, format, 2)
			load := f.measurePhase(format, func() { clients.sendQueries(t, format, requestCount) })
			packetCount, _ := load.packets.findMaximums("store", "")
			assert.Less(t, float64(packetCount)/load.seconds, 1500.0, format)
			assert.Less(t, load.seconds/requestCount, 0.04, "seconds for %s", format)

			lone := f.measurePhase("lone client", func() { clients[:1].sendQueries(t, format, requestCount) })
			assert.Less(t, lone.seconds/requestCount, 0.015, "seconds for a lone %s", format)
		}
	})
}

// Each client reads its own row after its update, beside the others' commits, and also gets a row that no shared call carries.
func TestSharedPointReadsAreFresh(t *testing.T) {
	const gatewayCount, clientCount, roundCount, largeLength = 4, 48, 6, 100_000
	runFleet(t, smallFleetMachineCount, gatewayCount, func(t *testing.T, f *fleet) {
		clients := connectAccountClients(t, f, gatewayCount, clientCount)
		_, err := clients[0].Exec(t.Context(), "UPDATE accounts SET note = repeat('x', $1) WHERE id = $2", largeLength, clientCount)
		require.NoError(t, err)
		readLength := func(connection *pgx.Conn, id int) (length int) {
			assert.NoError(t, connection.QueryRow(t.Context(), "SELECT length(note) FROM accounts WHERE id = $1", id).Scan(&length))
			return length
		}
		var senders sync.WaitGroup
		for id, connection := range clients {
			senders.Go(func() {
				for round := range roundCount {
					expected := id*roundCount + round
					_, err := connection.Exec(t.Context(), "UPDATE accounts SET note = repeat('x', $1) WHERE id = $2", expected, id)
					assert.NoError(t, err)
					assert.Equal(t, expected, readLength(connection, id))
					assert.Equal(t, largeLength, readLength(connection, clientCount))
				}
			})
		}
		senders.Wait()
	})
}
