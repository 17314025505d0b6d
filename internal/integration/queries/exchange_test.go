package queries_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	// Each of the keyCount keys has rows in every region, and a sum that depends on the key.
	exchangeKeyCount = 6000
	exchangeQuery    = `SELECT count(*), sum(total), min(row_count), max(row_count), min(tag_count) FROM (
		SELECT sum(id) AS total, count(*) AS row_count, count(DISTINCT id % 7) AS tag_count
		FROM events GROUP BY label HAVING count(*) > 1) groups`
)

// loadEvents returns the expected result of exchangeQuery. The labels are long, so
// that the partial results are large enough for an exchange.
func loadEvents(f harness.Fixture) (expected string) {
	const rowCount = 4 * exchangeKeyCount
	f.First.Run("CREATE TABLE events (id bigint PRIMARY KEY, label text)")
	for region := 1; region < 12; region++ {
		f.First.Run(fmt.Sprintf("CALL tessel.split_at('events', %d)", region*rowCount/12))
	}
	f.First.Run("CALL tessel.scatter('events')")
	f.First.Run(fmt.Sprintf("INSERT INTO events SELECT id, lpad((id %% %d)::text, 100) FROM generate_series(1, %d) id", exchangeKeyCount, rowCount))
	return fmt.Sprintf("%d|%d|4|4|4", exchangeKeyCount, rowCount*(rowCount+1)/2)
}

func TestStoresFinishALargeAggregate(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.RequireResult(exchangeQuery, loadEvents(f))
		const topQuery = "SELECT sum(id) FROM events GROUP BY label HAVING min(id) > 2 ORDER BY 1 LIMIT 2 OFFSET 1"
		f.First.RequireResult(topQuery, fmt.Sprintf("%d\n%d", 6*exchangeKeyCount+16, 6*exchangeKeyCount+20))
		explained := f.First.Run("EXPLAIN ANALYZE " + topQuery)
		require.Contains(t, explained, "Exchange:")
		require.Contains(t, explained, fmt.Sprintf("rows=%d", exchangeKeyCount-2))
	})
}

// The time of a fault sweeps over the round trips of the query, which take 10 ms each. A group
// passes HAVING only if each of its rows was counted once.
func TestExchangeSurvivesTheLossOfAStore(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loadEvents(f)
		query := fmt.Sprintf("SELECT count(*) FROM events GROUP BY label HAVING count(*) = 4 AND sum(id) = 4 * min(id) + 6 * %d", exchangeKeyCount)
		require.Contains(t, sweepFaults(t, f, query), "key ranges read again")
	})
}

func TestChainOfStagesSurvivesTheLossOfAStore(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loadEvents(f)
		f.First.Run("ANALYZE events")
		f.First.Run("SET tessel.exchange_threshold = '4kB'")
		recoveries := sweepFaults(t, f, stagedQuery)
		require.Contains(t, recoveries, "key ranges read again")
		require.Contains(t, recoveries, "tasks run again")
	})
}

var recoveryPattern = regexp.MustCompile("Exchange recovery: .*")

// sweepFaults crashes or isolates a store at times that cover the run of query, which
// must return exchangeKeyCount rows. It returns the lines of EXPLAIN ANALYZE about recovery.
func sweepFaults(t *testing.T, f harness.Fixture, query string) string {
	f.Network.SetDelay(func(string, string) time.Duration { return 5 * time.Millisecond })
	start := time.Now()
	f.First.Run(query)
	interval := time.Since(start) / 10
	stores, recoveries := f.ListNames("store"), ""
	for step := range 20 {
		faultTarget, isRepaired := stores[step%len(stores)], make(chan struct{})
		time.AfterFunc(time.Duration(step/2)*interval, func() {
			defer close(isRepaired)
			if step%2 == 0 {
				f.Crash(faultTarget)
				f.Restart(faultTarget)
				return
			}
			f.Isolate(faultTarget)
			time.Sleep(8 * time.Second)
			f.Network.Heal()
		})
		explained := f.First.Run("EXPLAIN ANALYZE " + query)
		_, rootStatistics, _ := strings.Cut(explained, "Actual: ")
		require.True(t, strings.HasPrefix(rootStatistics, fmt.Sprintf("rows=%d ", exchangeKeyCount)), "step %d:\n%s", step, explained)
		recoveries += strings.Join(recoveryPattern.FindAllString(explained, -1), "\n")
		<-isRepaired
		time.Sleep(5 * time.Second)
	}
	return recoveries
}

// stagedQuery has three stages: a join, a grouping by another key, and a join of those groups. A row passes
// the last condition only if each row of each input was counted once.
var stagedQuery = fmt.Sprintf(`SELECT first.id FROM events first JOIN (
	SELECT min(b.id) AS id, count(*) AS pair_count, sum(a.id) AS total
	FROM events a FULL JOIN events b ON a.label = b.label GROUP BY b.label || 'x') pairs ON pairs.id = first.id + 0
	WHERE pair_count = 16 AND total = 4 * (4 * first.id + 6 * %d)`, exchangeKeyCount)

func TestStoresJoinOnASharedKeyPrefixWhereTheRowsAre(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loadEvents(f)
		f.First.Run("CREATE TABLE details (event_id integer, line integer, amount bigint, PRIMARY KEY (event_id, line))")
		f.First.Run("CALL tessel.split_at('details', 5000, 2)")
		f.First.Run("CALL tessel.scatter('details')")
		f.First.Run("INSERT INTO details SELECT id / 3, id % 3, id FROM generate_series(0, 29999) id")
		f.First.Run("ANALYZE")
		const query = `SELECT count(*), count(id), count(total), count(*) FILTER (WHERE total = 9 * id + 3), min(length(label)) FROM events
			FULL JOIN (SELECT event_id, sum(amount) AS total FROM details GROUP BY 1) totals ON event_id = id`
		f.First.Run("SET tessel.exchange_threshold = '16kB'")
		f.First.RequireResult(query, "24001|24000|10000|9999|100")
		require.Contains(t, f.First.Run("EXPLAIN ANALYZE "+query), "bytes by key range")
	})
}

func TestStoresJoinLargeTablesWithinTheirBudgets(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loadEvents(f)
		f.First.Run("ANALYZE events")
		const pairsQuery = "SELECT a.id, b.label FROM events a JOIN events b ON a.label = b.label WHERE a.id % 2 = 0 ORDER BY 1, 2"
		f.First.Run("SET tessel.exchange_threshold = '1GB'")
		expectedPairs := f.First.Run(pairsQuery)
		require.NotContains(t, f.First.Run("EXPLAIN ANALYZE "+pairsQuery), "Exchange:")
		for _, settings := range []string{"exchange_threshold = '16kB'", "query_memory_limit = '1MB'", "exchange_threshold = 1"} {
			f.First.Run("SET tessel." + settings)
			require.True(t, expectedPairs == f.First.Run(pairsQuery), settings)
			f.First.RequireResult("SELECT count(*) FROM ("+stagedQuery+") passed", fmt.Sprint(exchangeKeyCount))
			explained := f.First.Run("EXPLAIN ANALYZE " + stagedQuery)
			require.Contains(t, explained, "Exchange:")
			require.Equal(t, !strings.Contains(settings, "16kB"), strings.Contains(explained, "Spilled:"), explained)
		}
	})
}

// runWithPausedCursor opens a cursor over a join whose tasks outnumber the stores, fetches one row, calls
// pause, and returns the error of reading the rest or else the number of all rows.
func runWithPausedCursor(t *testing.T, f harness.Fixture, filter string, pause func()) (rowCount int, err error) {
	f.First.Run("SET tessel.query_memory_limit = '2MB'")
	f.First.Run("BEGIN")
	defer f.First.Run("ROLLBACK")
	f.First.Run("DECLARE pairs CURSOR FOR SELECT a.id FROM events a FULL JOIN (SELECT * FROM events WHERE " + filter + ") b USING (label)")
	f.First.Run("FETCH 1 FROM pairs")
	pause()
	results, err := f.First.PgConn().Exec(t.Context(), "FETCH ALL FROM pairs").ReadAll()
	if err != nil {
		return 0, err
	}
	return 1 + len(results[0].Rows), nil
}

func TestOutputsAreRenewedAndOnlyRepeatableOnesReplaced(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		loadEvents(f)
		const volatileFilter = "random() >= 0"
		restartStore := func() {
			f.Crash("store-1")
			f.Restart("store-1")
		}
		rowCount, err := runWithPausedCursor(t, f, volatileFilter, func() { time.Sleep(2 * protocol.OutputLifetime) })
		require.NoError(t, err)
		require.Equal(t, 16*exchangeKeyCount, rowCount)

		_, err = runWithPausedCursor(t, f, volatileFilter, func() {
			for _, name := range f.ListNames("store") {
				f.Crash(name)
				f.Restart(name)
			}
		})
		require.ErrorContains(t, err, "could differ")

		rowCount, err = runWithPausedCursor(t, f, "id > 0", restartStore)
		require.NoError(t, err)
		require.Equal(t, 16*exchangeKeyCount, rowCount)
	})
}

func TestRollingRestartFailsNoQueryWithUnrepeatableOutputs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shutdownTimeout = 30 * time.Second
		f := harness.StartFixture(t, testcluster.Options{ShutdownTimeout: shutdownTimeout})
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY, label text)")
		f.First.Run("INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, 300) id; ANALYZE events")
		for id := 50; id < 300; id += 50 {
			f.First.Run(fmt.Sprintf("CALL tessel.split_at('events', %d)", id))
		}
		f.First.Run("CALL tessel.scatter('events')")
		f.Network.SetDelay(func(string, string) time.Duration { return 20 * time.Millisecond })
		var isStopped atomic.Bool
		var readers sync.WaitGroup
		for _, input := range []string{"SELECT * FROM events WHERE random() >= 0", "SELECT label, row_number() OVER (PARTITION BY id % 300) AS id FROM events"} {
			for _, replicaRead := range []string{"any", "follower", "follower", "follower"} {
				time.Sleep(30 * time.Millisecond) // The queries overlap.
				connection := f.Connect("gateway-1")
				_, err := connection.Exec(t.Context(), "SET tessel.exchange_threshold = 1; SET tessel.replica_read = '"+replicaRead+"'")
				require.NoError(t, err)
				readers.Go(func() {
					for !isStopped.Load() {
						var rowCount int
						query := "SELECT count(b.id) FROM events a FULL JOIN (" + input + ") b USING (label)"
						assert.NoError(t, connection.QueryRow(t.Context(), query).Scan(&rowCount))
						assert.Equal(t, 300, rowCount)
					}
				})
			}
		}
		for _, name := range f.ListNames("store") {
			time.Sleep(3 * time.Second)
			startTime := time.Now()
			f.Restart(name)
			assert.Less(t, time.Since(startTime), shutdownTimeout/3, "new queries have delayed the stop of %s", name)
		}
		isStopped.Store(true)
		readers.Wait()
	})
}

func TestQueryWithUnrepeatableOutputsUsesStoreThatHasJustStarted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY, label text)")
		f.First.Run("INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, 300) id; ANALYZE events")
		f.First.Run("CALL tessel.presplit('events', 12, '0', '300'); CALL tessel.scatter('events')")
		f.Network.SetDelay(func(string, string) time.Duration { return 2 * time.Millisecond })
		runJoins := func(condition string, duration time.Duration) {
			var readers sync.WaitGroup
			for range 3 {
				connection := f.Connect("gateway-1")
				readers.Go(func() {
					_, err := connection.Exec(t.Context(), "SET tessel.exchange_threshold = 1; SET tessel.replica_read = 'follower'")
					for startTime := time.Now(); err == nil && time.Since(startTime) < duration; {
						_, err = connection.Exec(t.Context(), "SELECT count(b.id) FROM events a FULL JOIN (SELECT * FROM events WHERE "+condition+") b USING (label)")
					}
					assert.NoError(t, err, condition)
				})
				time.Sleep(5 * time.Millisecond) // The queries are in different phases.
			}
			readers.Wait()
		}
		for _, name := range slices.Repeat(f.ListNames("store"), 2) {
			// The peers' fetches fail, and their pings then become rare.
			var crash sync.WaitGroup
			crash.Go(func() { runJoins("true", 100*time.Millisecond) })
			time.Sleep(50 * time.Millisecond)
			f.Crash(name)
			crash.Wait()
			time.Sleep(5 * time.Second)
			f.Restart(name)
			runJoins("random() >= 0", 2*time.Second)
		}
	})
}

func TestCanceledQueriesDoNotDelayTheStopOfAStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shutdownTimeout = 30 * time.Second
		f := harness.StartFixture(t, testcluster.Options{ShutdownTimeout: shutdownTimeout})
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY, label text)")
		f.First.Run("INSERT INTO events SELECT id, md5(id::text) FROM generate_series(1, 300) id; ANALYZE events")
		f.First.Run("CALL tessel.presplit('events', 6, '0', '300'); CALL tessel.scatter('events'); SET tessel.exchange_threshold = 1")
		// Each phase of the query is canceled while a request or a response is in flight. A release can overtake them.
		f.Network.SetDelay(func(string, string) time.Duration { return rand.N(20 * time.Millisecond) })
		for timeoutMilliseconds := 1; ; timeoutMilliseconds++ {
			f.First.Run(fmt.Sprint("SET statement_timeout = ", timeoutMilliseconds))
			_, err := f.First.Exec(t.Context(), "SELECT count(b.id) FROM events a FULL JOIN (SELECT * FROM events WHERE random() >= 0) b USING (label)")
			if err == nil {
				break
			}
			require.Equal(t, sqlerror.QueryCanceled, harness.GetCode(err))
		}
		for _, name := range f.ListNames("store") {
			startTime := time.Now()
			f.Restart(name)
			assert.Less(t, time.Since(startTime), shutdownTimeout/3, "the stop of %s", name)
		}
	})
}
