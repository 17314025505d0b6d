package history_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/workload/history"
)

var lockLossDuration = flag.Duration("lock-loss-duration", 2*time.Second, "the virtual time for which TestLostRowLocksLoseNoUpdate runs")

// endLeases makes the stores drop the row locks of some of their owners, as the end of a lease does.
func endLeases(t *testing.T, cluster *testcluster.Cluster, random *rand.Rand) {
	for locks, err := range cluster.Transactions.IterateRowLocks(t.Context()) {
		require.NoError(t, err)
		for _, lock := range locks {
			if random.IntN(8) != 0 {
				continue
			}
			for _, store := range cluster.Router.ListHealthyStores() {
				routing.Send(store, protocol.StoreRowLockNotices, &protocol.RowLockNotice{OwnerId: lock.Owner.Id, IsFinished: true})
			}
		}
	}
}

// A crash loses few locks, so the simulation rarely has two transactions that both believe they hold a row.
func TestLostRowLocksLoseNoUpdate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 2})
		cluster.Connect("gateway-1")
		delays := rand.New(rand.NewPCG(1, 0))
		cluster.Network.SetDelay(func(source, destination string) time.Duration {
			// The other gateway can then commit between two requests of a statement.
			if source == "gateway-1" && destination != "client" && delays.IntN(4) == 0 {
				return 20 * time.Millisecond
			}
			return 200 * time.Microsecond
		})
		options := history.NewOptions()
		options.GatewayCount, options.RowCount, options.WriterCount, options.ReaderCount, options.ThinkTime = 2, 32, 12, 2, 10*time.Millisecond
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
		options.Connect = func(ctx context.Context, gatewayIndex int) (*pgx.Conn, error) {
			return pgx.ConnectConfig(ctx, cluster.NewConnConfig(fmt.Sprintf("gateway-%d", gatewayIndex+1)))
		}
		workload, err := history.Start(t.Context(), options)
		require.NoError(t, err)
		random := rand.New(rand.NewPCG(2, 0))
		for end := time.Now().Add(*lockLossDuration); time.Now().Before(end); time.Sleep(time.Millisecond) {
			endLeases(t, cluster, random)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		report, err := workload.Finish(ctx)
		t.Log(report)
		require.NoError(t, err)
	})
}
