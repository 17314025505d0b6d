package testcluster_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const fleetAccountCount, writersPerGateway = 1000, 50

func (f *fleet) createAccounts(connection *pgx.Conn) {
	for _, statement := range []string{
		"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, debit_count bigint NOT NULL)",
		fmt.Sprintf("INSERT INTO accounts SELECT id, 0, 0 FROM generate_series(0, %d) id", fleetAccountCount-1),
		fmt.Sprintf("CALL tessel.presplit('accounts', %d, 0, %d)", fleetAccountCount/5, fleetAccountCount),
	} {
		_, err := connection.Exec(f.t.Context(), statement)
		require.NoError(f.t, err)
	}
	time.Sleep(20 * time.Second)
}

func sendTransfer(ctx context.Context, connection *pgx.Conn, random *rand.Rand) error {
	var batch pgx.Batch
	batch.Queue("UPDATE accounts SET balance = balance - 5, debit_count = debit_count + 1 WHERE id = $1", random.IntN(fleetAccountCount/2))
	batch.Queue("UPDATE accounts SET balance = balance + 5 WHERE id = $1", fleetAccountCount/2+random.IntN(fleetAccountCount/2))
	return connection.SendBatch(ctx, &batch).Close()
}

// runTransfers sends transfers through the gateways while run runs, and returns how many were acknowledged, and
// how many have failed.
func (f *fleet) runTransfers(gateways []string, run func()) (committedCount, failedCount int64) {
	var writers sync.WaitGroup
	var committed, failed atomic.Int64
	var isDone atomic.Bool
	for i := range len(gateways) * writersPerGateway {
		connection, random := f.Connect(gateways[i%len(gateways)]), rand.New(rand.NewPCG(1, uint64(i)))
		writers.Go(func() {
			for !isDone.Load() {
				if sendTransfer(f.t.Context(), connection, random) != nil {
					failed.Add(1)
					return
				}
				committed.Add(1)
			}
		})
	}
	run()
	isDone.Store(true)
	writers.Wait()
	return committed.Load(), failed.Load()
}

// checkTotals requires that the balances add up to 0, and returns the number of transfers.
func (f *fleet) checkTotals(connection *pgx.Conn) (transferCount int64) {
	var total int64
	require.NoError(f.t, connection.QueryRow(f.t.Context(), "SELECT sum(balance), sum(debit_count) FROM accounts").Scan(&total, &transferCount))
	require.Zero(f.t, total)
	return transferCount
}

// A store's packets follow the tick, and not the number of gateways or transfers.
func TestFleetWritesStayWithinTheirBounds(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 6, func(t *testing.T, f *fleet) {
		gateways := f.ListNames("gateway")
		reader := f.Connect(gateways[0])
		f.createAccounts(reader)
		time.Sleep(100 * time.Second) // The connections from before the owners were chosen close.
		committedCount, failedCount := f.runTransfers(gateways, func() {
			time.Sleep(time.Second)
			transfers := f.measurePhase("transfers", func() { time.Sleep(time.Second) })
			packetCount, gatewayCount := transfers.packets.findMaximums("store", "gateway")
			assert.LessOrEqual(t, gatewayCount, 2, "the owner and the standby")
			assert.Less(t, float64(packetCount)/transfers.seconds, 400.0)
			packetCount, _ = transfers.packets.findMaximums("store", "")
			assert.Less(t, float64(packetCount)/transfers.seconds, 1200.0)
			f.checkTotals(reader)
		})
		assert.Zero(t, failedCount)
		assert.Equal(t, committedCount, f.checkTotals(reader))
	})
}

// The gateway that crashes has batches in flight, and forwards those of the others to its stores.
func TestLossOfAnOwnerFailsOnlyItsOwnClients(t *testing.T) {
	runFleet(t, smallFleetMachineCount, 3, func(t *testing.T, f *fleet) {
		gateways := f.ListNames("gateway")
		reader := f.Connect(gateways[0])
		f.createAccounts(reader)
		committedCount, failedCount := f.runTransfers(gateways, func() {
			time.Sleep(time.Second / 2)
			f.Crash(gateways[2])
			for range 4 {
				f.checkTotals(reader)
				time.Sleep(500 * time.Millisecond)
			}
		})
		assert.EqualValues(t, writersPerGateway, failedCount)
		transferCount := f.checkTotals(reader)
		assert.GreaterOrEqual(t, transferCount, committedCount)
		assert.LessOrEqual(t, transferCount, committedCount+failedCount)
		// The lock resolvers now decide the batches of the crashed gateway.
		for range 6 {
			time.Sleep(500 * time.Millisecond)
			assert.Equal(t, transferCount, f.checkTotals(reader))
		}
	})
}
