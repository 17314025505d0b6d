package timetravel_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
	"tessel/internal/timeutil"
)

// timeReports are the ways in which a statement gets its time: from its snapshot, from a request of its own, or from an
// estimate. Each is one pipeline, in which $1 is a new ID. The last stores its time; the others return it.
var timeReports = [][]string{
	{"SELECT now() WHERE $1 > 0"},
	{"SELECT clock_timestamp() FROM accounts WHERE id <= $1 LIMIT 1"},
	{"SET LOCAL tessel.max_staleness = '10s'", "SELECT max(now() + id * interval '0') FROM accounts WHERE id <= $1"},
	{"INSERT INTO stored_times (id) VALUES ($1)"},
}

// timeSample is a time that the database has reported while account 1 had balance.
type timeSample struct {
	reportedTime time.Time
	balance, id  int
}

// clockFixture is a cluster whose meta nodes have a wall clock that a test can step.
type clockFixture struct {
	harness.Fixture
	offset *atomic.Int64
}

func (f clockFixture) setClockOffset(offset time.Duration) { f.offset.Store(int64(offset)) }

// checkReadsAtReportedTimes alternates commits on one gateway with reports of the time on the other, during injectFaults and
// for a second around it. It then reads at each reported time, and between any two that no commit separates.
func checkReadsAtReportedTimes(t *testing.T, metaCount int, interval time.Duration, injectFaults func(f clockFixture)) {
	offset := &atomic.Int64{}
	options := testcluster.Options{
		MetaCount: metaCount, Retention: 10 * time.Minute, ShutdownTimeout: 10 * time.Second,
		GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) },
	}
	harness.RunOperationsTest(t, options, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE stored_times (id int PRIMARY KEY, time timestamptz DEFAULT now())")
		f.Network.SetDelay(func(_, _ string) time.Duration { return 200 * time.Microsecond })
		ctx, stop := context.WithCancel(t.Context())
		var samples []timeSample
		var recording sync.WaitGroup
		defer recording.Wait()
		defer stop()
		recording.Go(func() { samples = recordTimeSamples(f, ctx, interval) })
		time.Sleep(time.Second)
		injectFaults(clockFixture{f, offset})
		f.WaitUntil("meta has a leader", func() bool { return f.GetMetaLeaderName() != "" })
		time.Sleep(2 * time.Second)
		stop()
		recording.Wait()
		f.Network.SetDelay(func(_, _ string) time.Duration { return 0 })
		requireReadsAtSamples(f, t, samples)
	})
}

func recordTimeSamples(f harness.Fixture, ctx context.Context, interval time.Duration) (samples []timeSample) {
	for balance, id := 101, 0; timeutil.Sleep(ctx, interval); {
		if _, err := f.First.Exec(context.Background(), "UPDATE accounts SET balance = $1 WHERE id = 1", balance); err != nil {
			continue
		}
		// Each kind in turn directly follows the commit, and each directly precedes the next one.
		for index := range timeReports {
			id++
			if reportedTime, err := reportTime(f.Second, timeReports[(balance+index)%len(timeReports)], id); err == nil {
				samples = append(samples, timeSample{reportedTime: reportedTime, balance: balance, id: id})
			}
		}
		balance++
	}
	return samples
}

// reportTime returns the zero time if the statements store it.
func reportTime(c harness.Client, statements []string, id int) (reportedTime time.Time, err error) {
	batch := &pgx.Batch{}
	for _, sql := range statements[:len(statements)-1] {
		batch.Queue(sql)
	}
	batch.Queue(statements[len(statements)-1], id).Query(func(rows pgx.Rows) error {
		if rows.Next() {
			return rows.Scan(&reportedTime)
		}
		return rows.Err()
	})
	err = c.SendBatch(context.Background(), batch).Close()
	return reportedTime, err
}

func requireReadsAtSamples(f harness.Fixture, t *testing.T, samples []timeSample) {
	require.Greater(t, len(samples), 2*len(timeReports))
	var previous timeSample
	for _, sample := range samples {
		if sample.reportedTime.IsZero() {
			require.NoError(t, f.First.QueryRow(t.Context(), "SELECT time FROM stored_times WHERE id = $1", sample.id).Scan(&sample.reportedTime))
		}
		require.True(t, sample.reportedTime.After(previous.reportedTime), "report %+v follows %+v", sample, previous)
		requireBalanceAt(f, t, sample.reportedTime, sample.balance)
		if gap := sample.reportedTime.Sub(previous.reportedTime); sample.balance == previous.balance && gap > 10*time.Millisecond {
			requireBalanceAt(f, t, previous.reportedTime.Add(gap/2), sample.balance)
		}
		previous = sample
	}
}

func requireBalanceAt(f harness.Fixture, t *testing.T, readTime time.Time, expected int) {
	read := fmt.Sprintf("SET tessel.read_timestamp = '%s'; %s", readTime.Format(time.RFC3339Nano), harness.ReadBalance)
	require.Equal(t, strconv.Itoa(expected), f.Second.Run(read), "the read at %s shows another moment", readTime)
}

// delayMetaSyncs lets the syncs of the meta nodes finish only once in each interval. It returns after count intervals.
func delayMetaSyncs(f harness.Fixture, interval time.Duration, count int) {
	for range count {
		for _, name := range f.ListNames("meta") {
			f.StallDisk(name)
		}
		time.Sleep(interval)
		for _, name := range f.ListNames("meta") {
			f.Resume(name)
		}
	}
}

// stopMetaGroup crashes leaderName, and keeps the other meta nodes from electing a leader for duration.
func stopMetaGroup(f harness.Fixture, leaderName string, duration time.Duration) {
	f.Crash(leaderName)
	for _, name := range f.ListNames("meta") {
		f.Isolate(name)
	}
	time.Sleep(duration)
	f.Network.Heal()
}
