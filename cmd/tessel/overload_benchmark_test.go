package main

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/localcluster"
)

var (
	overloadPort     = flag.Int("overload-port", 0, "--base-port of the cluster of BenchmarkOverload; 0 chooses free ports")
	overloadDuration = flag.Duration("overload-duration", 20*time.Second, "time for which it measures with many clients; it takes half as long with few")
	overloadClients  = flag.Int("overload-clients", 3, "number of clients that saturate the cluster")
	overloadTimeout  = flag.Duration("overload-timeout", 0, "statement_timeout of those clients")
)

const (
	overloadFactor   = 100
	overloadRowCount = 300_000
	probeInterval    = 10 * time.Millisecond
)

var overloadStatements = []struct{ name, sql string }{
	{"join", "SELECT count(*) FROM overload x JOIN overload y ON x.label = y.label"},
	{"scan", "SELECT count(*) FROM overload WHERE md5(label) < '1'"},
	{"sort", "SELECT sum(length(label)) FROM (SELECT label FROM overload ORDER BY label OFFSET 1) sorted"},
	{"compute", "SELECT count(*) FROM generate_series(1, 500000) i WHERE md5(i::text) < '1'"},
	{"write", "INSERT INTO overload_writes (label) SELECT md5(i::text) FROM generate_series(1, 20000) i"},
}

// overloadResult is the outcome of one measurement. Latencies are at the 99th percentile.
type overloadResult struct {
	goodput        float64
	lookup, commit time.Duration
}

// overloadCluster is the URL of a gateway.
type overloadCluster string

func startOverloadCluster(b *testing.B) overloadCluster {
	directory, options := b.TempDir(), localcluster.Options{StoreCount: 3, GatewayCount: 1, MetaCount: 3, BasePort: *overloadPort}
	if options.BasePort == 0 {
		require.NoError(b, options.ChooseFreePorts())
	}
	requireSuccess(b, "cluster", "start", "--insecure", "--data-dir", directory, "--memory-limit", "8GiB", "--base-port", strconv.Itoa(options.BasePort))
	b.Cleanup(func() { requireSuccess(b, "cluster", "stop", "--data-dir", directory) })
	cluster, err := localcluster.Open(directory)
	require.NoError(b, err)
	return overloadCluster(cluster.GetSQLURLs()[0])
}

func (c overloadCluster) runSQL(b *testing.B, sql string) {
	require.NoError(b, runSQL(b.Context(), string(c), sql))
}

func (c overloadCluster) connect(b *testing.B) *pgconn.PgConn {
	connection, err := pgconn.Connect(b.Context(), string(c))
	require.NoError(b, err)
	return connection
}

// probeLatency sends sql every probeInterval until ctx ends. A statement's latency counts from the time at which it was due.
func (c overloadCluster) probeLatency(ctx context.Context, b *testing.B, sql string) time.Duration {
	const connectionCount = 16
	connections := make(chan *pgconn.PgConn, connectionCount)
	for range connectionCount {
		connections <- c.connect(b)
	}
	var mutex sync.Mutex
	var latencies []time.Duration
	for index, dueTime := 0, time.Now(); ctx.Err() == nil; index, dueTime = index+1, dueTime.Add(probeInterval) {
		time.Sleep(time.Until(dueTime))
		connection := <-connections
		go func() {
			assert.NoError(b, connection.Exec(b.Context(), fmt.Sprintf(sql, index%1000)).Close())
			mutex.Lock()
			latencies = append(latencies, time.Since(dueTime))
			mutex.Unlock()
			connections <- connection
		}()
	}
	for range connectionCount {
		assert.NoError(b, (<-connections).Close(b.Context()))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// measureLoad repeats sql on clientCount connections. It measures for duration, after a quarter of that.
func (c overloadCluster) measureLoad(b *testing.B, sql string, clientCount int, duration time.Duration) (result overloadResult) {
	ctx, cancel := context.WithCancel(b.Context())
	var clients, probes sync.WaitGroup
	var successCount atomic.Int64
	outcomes := newOutcomeCounter()
	connections := make([]*pgconn.PgConn, clientCount)
	for i := range connections {
		connections[i] = c.connect(b)
		require.NoError(b, connections[i].Exec(ctx, fmt.Sprint("SET statement_timeout = ", overloadTimeout.Milliseconds())).Close())
	}
	for i, connection := range connections {
		clients.Go(func() {
			// Clients that start together would also time out together, and leave the next statements their whole timeout.
			time.Sleep(min(*overloadTimeout, duration/4) * time.Duration(i) / time.Duration(clientCount))
			defer func() { _ = connection.Close(b.Context()) }()
			for err := connection.Exec(ctx, sql).Close(); ctx.Err() == nil && !b.Failed(); err = connection.Exec(ctx, sql).Close() {
				if outcomes.record(b, "outcomes", err); err == nil {
					successCount.Add(1)
				}
			}
		})
	}
	time.Sleep(duration / 4)
	initialCount := successCount.Load()
	probes.Go(func() { result.lookup = c.probeLatency(ctx, b, "SELECT balance FROM overload_reads WHERE id = %d") })
	probes.Go(func() {
		result.commit = c.probeLatency(ctx, b, "UPDATE overload_commits SET balance = balance + 1 WHERE id = %d")
	})
	time.Sleep(duration)
	result.goodput = float64(successCount.Load()-initialCount) / duration.Seconds()
	cancel()
	clients.Wait()
	probes.Wait()
	b.Logf("%d clients: %.1f statements/s, look-up p99 %s, commit p99 %s, %v",
		clientCount, result.goodput, result.lookup.Round(time.Millisecond), result.commit.Round(time.Millisecond), outcomes.counts)
	return result
}

// BenchmarkOverload compares a cluster that a few clients saturate with one that has overloadFactor times as many.
// It is meant for -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	cluster := startOverloadCluster(b)
	cluster.runSQL(b, `
		CREATE TABLE overload (id bigint PRIMARY KEY, label text);
		CREATE TABLE overload_writes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), label text);
		CREATE TABLE overload_reads (id int PRIMARY KEY, balance bigint);
		CREATE TABLE overload_commits (id int PRIMARY KEY, balance bigint);
		INSERT INTO overload_reads SELECT i, 0 FROM generate_series(0, 999) i;
		INSERT INTO overload_commits SELECT i, 0 FROM generate_series(0, 999) i`)
	const chunkRowCount = 100_000
	for start := 0; start < overloadRowCount; start += chunkRowCount {
		cluster.runSQL(b, fmt.Sprintf("INSERT INTO overload SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(%d, %d) i", start, start+chunkRowCount-1))
	}
	cluster.runSQL(b, "ANALYZE")
	for _, statement := range overloadStatements {
		b.Run(statement.name, func(b *testing.B) {
			peak := cluster.measureLoad(b, statement.sql, *overloadClients, *overloadDuration/2)
			overloaded := cluster.measureLoad(b, statement.sql, *overloadClients*overloadFactor, *overloadDuration)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(100*overloaded.goodput/peak.goodput, "goodput-%")
			b.ReportMetric(float64(overloaded.lookup)/float64(peak.lookup), "lookup-p99-ratio")
			b.ReportMetric(float64(overloaded.commit)/float64(peak.commit), "commit-p99-ratio")
		})
	}
}
