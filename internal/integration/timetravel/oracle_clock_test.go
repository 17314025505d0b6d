package timetravel_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestReadAtWallTimeSeesExactlyEarlierCommits(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{ShutdownTimeout: 10 * time.Second}, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY)")
		var times []string
		for id := range 6 {
			if id == 2 {
				f.Restart(f.GetMetaLeaderName())
			}
			f.First.Run(fmt.Sprintf("BEGIN; SELECT count(*) FROM events; INSERT INTO events VALUES (%d); COMMIT", id))
			time.Sleep(100 * time.Microsecond)
			times = append(times, f.First.Run("SELECT clock_timestamp()"))
			time.Sleep(100 * time.Microsecond)
		}
		f.Restart(f.GetMetaLeaderName())
		time.Sleep(20 * time.Second)
		for index, text := range times {
			f.Second.Run("SET tessel.read_timestamp = '" + text + "'")
			f.Second.RequireResult("SELECT count(*) FROM events", fmt.Sprint(index+1))
		}
	})
}

func TestLocksOfOldTransactionExpireAfterClockWasSetBack(t *testing.T) {
	var offset atomic.Int64
	options := testcluster.Options{AllowsCommitFaults: true, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	harness.RunOperationsTest(t, options, func(t *testing.T, f harness.Fixture) {
		offset.Store(int64(-time.Hour))
		f.First.Run("SET tessel.commit_fault = abandon_before_primary")
		f.First.Run("BEGIN; UPDATE accounts SET balance = 0")
		time.Sleep(45 * time.Second)
		f.First.RequireError("COMMIT", "40000")
		require.NotEqual(t, "0", f.Second.Run("SELECT count(*) FROM tessel.locks"))
		time.Sleep(5 * time.Second)
		f.Second.RequireResult("SELECT count(*) FROM tessel.locks", "0")
	})
}

// K1051
func TestLateStagingExpiresAfterClockWasSetBack(t *testing.T) {
	var offset atomic.Int64
	options := testcluster.Options{GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	harness.RunOperationsTest(t, options, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE refunds (id int PRIMARY KEY, amount int); INSERT INTO refunds SELECT id, 0 FROM generate_series(1, 10) id")
		offset.Store(int64(-time.Hour))
		f.First.Run("BEGIN; SET LOCAL tessel.staging_threshold = 1; UPDATE accounts SET balance = 0")
		time.Sleep(45 * time.Second)
		f.First.Run("UPDATE refunds SET amount = 1")
		f.Crash("gateway-1")
		startTime := time.Now()
		f.Second.RequireResult("UPDATE refunds SET amount = 2", "UPDATE 10")
		require.Less(t, time.Since(startTime), 5*time.Second)
	})
}

func TestPipelinedPaymentWithCurrentTimeTakesNoLonger(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE entries (id int PRIMARY KEY, created_at timestamptz)")
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		id := 0
		measureLatency := func(value string) (latency time.Duration) {
			time.Sleep(time.Second)
			for range 5 {
				id++
				batch := &pgx.Batch{}
				batch.Queue(harness.AddToBalance)
				batch.Queue("INSERT INTO entries VALUES ($1, "+value+")", id)
				time.Sleep(20 * time.Millisecond)
				startTime := time.Now()
				require.NoError(t, f.First.SendBatch(t.Context(), batch).Close())
				latency = time.Since(startTime)
			}
			return latency
		}
		require.Equal(t, measureLatency("NULL"), measureLatency("now()"))
	})
}

func TestTimesOfTransactionAndStatements(t *testing.T) {
	var offset atomic.Int64
	options := testcluster.Options{GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	harness.RunOperationsTest(t, options, func(_ *testing.T, f harness.Fixture) {
		offset.Store(int64(time.Hour))
		time.Sleep(time.Second)
		for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SET tessel.max_staleness = '10s'; BEGIN READ ONLY"} {
			f.First.Run(begin)
			startTime := f.First.Run("SELECT now()")
			time.Sleep(2 * time.Second)
			f.First.RequireResult("SELECT now()", startTime)
			// The stores evaluate the argument of max.
			f.First.RequireResult("SELECT max(round(extract(epoch FROM statement_timestamp() + id * interval '0' - now()))) FROM accounts", "2")
			f.First.RequireResult("SELECT round(extract(epoch FROM clock_timestamp() - statement_timestamp())) FROM pg_sleep(3)", "3")
			f.First.RequireResult("SELECT abs(round(extract(epoch FROM xact_start - now()))) FROM pg_stat_activity WHERE pid = pg_backend_pid()", "0")
			f.First.RequireResult("SELECT count(*) FROM accounts WHERE (CASE WHEN id > 0 THEN 'now' END)::timestamptz <> now()", "0")
			f.First.Run("COMMIT")
		}
		f.First.RequireResult("SELECT round(extract(epoch FROM now() - '"+time.Now().Format(time.RFC3339Nano)+"'))", "3600")
	})
}
