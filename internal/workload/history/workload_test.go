package history_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/workload/history"
)

// clientFaults fails the clients' connections, which leaves outcomes unknown.
type clientFaults struct {
	isLosingResponses, isRefusing atomic.Bool
}

type lossyConn struct {
	net.Conn
	faults *clientFaults
}

func (c lossyConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.faults.isLosingResponses.Load() && rand.IntN(10) == 0 {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return count, err
}

// runWithWorkload runs inject during a workload on virtual time, and then check with the results of Finish.
func runWithWorkload(t *testing.T, retention time.Duration, inject func(*testcluster.Cluster, *clientFaults), check func(*testing.T, *history.Report, error)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 2, Retention: retention})
		cluster.Connect("gateway-1")
		var faults clientFaults
		options := history.NewOptions()
		options.GatewayCount, options.RowCount, options.MigrationInterval = 2, 500, 300*time.Millisecond
		options.CommitTimeout = 200 * time.Millisecond
		options.Connect = func(ctx context.Context, gatewayIndex int) (*pgx.Conn, error) {
			if faults.isRefusing.Load() {
				return nil, net.ErrClosed
			}
			config := cluster.NewConnConfig(fmt.Sprintf("gateway-%d", gatewayIndex+1))
			dial := config.DialFunc
			config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dial(ctx, network, address)
				return lossyConn{conn, &faults}, err
			}
			return pgx.ConnectConfig(ctx, config)
		}
		workload, err := history.Start(t.Context(), options)
		require.NoError(t, err)
		inject(cluster, &faults)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		report, err := workload.Finish(ctx)
		t.Log(report)
		check(t, report, err)
	})
}

func TestUnknownOutcomesAreResolved(t *testing.T) {
	runWithWorkload(t, 0, func(cluster *testcluster.Cluster, faults *clientFaults) {
		faults.isLosingResponses.Store(true)
		time.Sleep(2 * time.Second)
		faults.isLosingResponses.Store(false)
		cluster.Crash("gateway-2")
		time.Sleep(2 * time.Second)
		cluster.Restart("gateway-2")
		time.Sleep(3 * time.Second)
	}, func(t *testing.T, report *history.Report, err error) {
		require.NoError(t, err)
		require.Positive(t, report.UnknownCommittedCount)
		require.Zero(t, report.SkippedReadCount)
		require.Positive(t, report.CheckedIndexCount)
		require.Positive(t, report.CheckedSequenceValueCount)
		require.Greater(t, report.Stalls[1].Commit, time.Second)
	})
}

func TestReadsAfterUnknownOutcomesAreFinal(t *testing.T) {
	runWithWorkload(t, 0, func(cluster *testcluster.Cluster, _ *clientFaults) {
		cluster.Network.SetDelay(func(_, _ string) time.Duration { return 5 * time.Millisecond })
		for round := range 12 {
			time.Sleep(time.Second)
			for _, name := range cluster.ListNames("store") {
				cluster.Network.Block(fmt.Sprintf("gateway-%d", round%2+1), name)
			}
			time.Sleep(1600*time.Millisecond + time.Duration(round%3)*400*time.Millisecond)
			cluster.Network.Heal()
		}
	}, func(t *testing.T, report *history.Report, err error) {
		require.NoError(t, err)
		require.Positive(t, report.CheckedReadCount)
	})
}

func TestOutcomesBeyondTheRetentionAreResolved(t *testing.T) {
	runWithWorkload(t, server.MinRetention, func(_ *testcluster.Cluster, faults *clientFaults) {
		faults.isLosingResponses.Store(true)
		time.Sleep(2 * time.Second)
		faults.isRefusing.Store(true)
		time.Sleep(2 * server.MinRetention)
		faults.isLosingResponses.Store(false)
		faults.isRefusing.Store(false)
		time.Sleep(2 * time.Second)
	}, func(t *testing.T, report *history.Report, err error) {
		require.NoError(t, err)
		require.Positive(t, report.SkippedReadCount)
	})
}

func TestMigrationsKeepConcurrentPayments(t *testing.T) {
	runWithWorkload(t, 0, func(cluster *testcluster.Cluster, _ *clientFaults) {
		cluster.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		time.Sleep(5 * time.Second)
	}, func(t *testing.T, report *history.Report, err error) {
		require.NoError(t, err)
		require.Positive(t, report.CheckedMigrationCount)
	})
}

func TestForeignWriteIsAViolation(t *testing.T) {
	runWithWorkload(t, 0, func(cluster *testcluster.Cluster, _ *clientFaults) {
		_, err := cluster.Connect("gateway-1").Exec(context.Background(), "INSERT INTO history_rows VALUES (1000000, 0, 0, 0, NULL)")
		require.NoError(t, err)
	}, func(t *testing.T, _ *history.Report, err error) {
		require.ErrorContains(t, err, string(history.WrongResult))
	})
}
