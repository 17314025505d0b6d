package isolation_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/timeutil"
)

// delayLinks slows the links from the nodes whose names begin with sourcePrefix to those with destinationPrefix.
func delayLinks(f harness.Fixture, sourcePrefix, destinationPrefix string, delay time.Duration) {
	f.Network.SetDelay(func(source, destination string) time.Duration {
		if strings.HasPrefix(source, sourcePrefix) && strings.HasPrefix(destination, destinationPrefix) {
			return delay
		}
		return 100 * time.Microsecond
	})
}

// startIncrements has clients of the first gateway increment distinct rows, and another request a timestamp each millisecond.
func startIncrements(t *testing.T, f harness.Fixture, clientCount int) (stop func()) {
	f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 0 FROM generate_series(100, %d) i", 100+clientCount))
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	reader := f.Connect("gateway-1")
	clients.Go(func() {
		for timeutil.Sleep(ctx, time.Millisecond) {
			_, err := reader.Exec(t.Context(), "SELECT now()")
			assert.NoError(t, err)
		}
	})
	for index := range clientCount {
		client := f.Connect("gateway-1")
		clients.Go(func() {
			for ctx.Err() == nil {
				time.Sleep(time.Duration(index) * time.Millisecond)
				_, err := client.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE id = $1", 100+index)
				assert.NoError(t, err)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func TestChangesOfOtherRelationsRerunFewWriteOnlyTransactions(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const clientCount, changeCount = 48, 10
		f.Second.Run("CREATE SEQUENCE other")
		delayLinks(f, "store", "store", 20*time.Millisecond)
		stop := startIncrements(t, f, clientCount)
		for range changeCount {
			time.Sleep(150 * time.Millisecond)
			f.Second.Run("SELECT setval('other', 5)")
		}
		stop()
		require.Less(t, f.SumCounters()["tessel_sql_transaction_reruns_total"], float64(clientCount))
	})
}

func TestWriteOnlyStatementBesideOtherCommitsSeesTheLatestCatalog(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Second.Run("CREATE SCHEMA preferred; CREATE TABLE notes (id int PRIMARY KEY)")
		f.First.Run("SET search_path = preferred, public")
		delayLinks(f, "meta", "gateway-1", 15*time.Millisecond) // A change commits before that gateway receives its watermark.
		defer startIncrements(t, f, 8)()
		const insert = "INSERT INTO notes VALUES ($1)"
		for id := range 5 {
			time.Sleep(300 * time.Millisecond)
			_, err := f.First.Exec(t.Context(), insert, 100+id)
			require.NoError(t, err)
			f.Second.Run("CREATE VIEW preferred.notes AS SELECT 1 AS id")
			_, err = f.First.Exec(t.Context(), insert, id)
			require.Error(t, err, "the statement has written the table that the view hides")
			f.Second.Run("DROP VIEW preferred.notes")
		}
	})
}

// measureChangeDelay returns by how many round trips temporary tables of another gateway delay the slowest increment of a client.
func measureChangeDelay(t *testing.T, f harness.Fixture) (roundTripCount float64) {
	const linkDelay, changeCount = 5 * time.Millisecond, 5
	time.Sleep(10 * time.Second) // The leaders are then balanced.
	delayLinks(f, "gateway", "", linkDelay)
	measureMaxLatency := func(change func(index int)) (maxLatency time.Duration) {
		ctx, cancel := context.WithCancel(t.Context())
		var client sync.WaitGroup
		client.Go(func() {
			for ctx.Err() == nil {
				startTime := time.Now()
				_, err := f.First.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1 WHERE id = $1", 1)
				assert.NoError(t, err)
				maxLatency = max(maxLatency, time.Since(startTime))
			}
		})
		for index := range changeCount {
			change(index)
			time.Sleep(200 * time.Millisecond)
		}
		cancel()
		client.Wait()
		return maxLatency
	}
	measureMaxLatency(func(int) {}) // This plans the statement.
	baseline := measureMaxLatency(func(int) {})
	delayed := measureMaxLatency(func(index int) { f.Second.Run(fmt.Sprintf("CREATE TEMP TABLE scratch_%d (id int)", index)) })
	return float64(delayed-baseline) / float64(linkDelay)
}

func TestTemporaryTableDelaysNoOtherCommit(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1264", "round trips of delay") {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		require.Less(t, measureChangeDelay(t, f), 2.0, "round trips of delay")
	})
}
