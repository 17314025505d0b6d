package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"tessel/internal/timeutil"
	"tessel/internal/workload/client"
)

const (
	// lockedAccountCount is the number of accounts, the hottest, on which a storm keeps locks.
	lockedAccountCount = 10
	maxStormLockCount  = 200_000
	// hotLocksPerTransfer counts the lock on the credited account and that on its entry.
	hotLocksPerTransfer = 2
	// orphanLifetime is about how long the locks of a dead gateway last.
	orphanLifetime     = 2500 * time.Millisecond
	livePause          = 5 * time.Second
	lockSampleInterval = 2 * time.Second
	// spareConnectionCount is for the transfers that are not in their pause.
	spareConnectionCount = 256
	sqlStateAbandoned    = "40000"
)

// stormKind is a kind of transaction that holds a third of a storm's locks.
type stormKind struct {
	commitFault string
	pause       time.Duration
	// lockLifetime is the mean time for which a transaction has its hot locks.
	lockLifetime time.Duration
}

var stormKinds = []stormKind{
	{commitFault: "none", pause: livePause, lockLifetime: livePause},
	{commitFault: "abandon_before_primary", lockLifetime: orphanLifetime},
	// One in three has the hot entry as its primary key, whose lock the commit removes.
	{commitFault: "abandon_after_primary", lockLifetime: orphanLifetime * 5 / 6},
}

func (k stormKind) formatSettings() string {
	return fmt.Sprintf("SET tessel.commit_fault = %s; SET tessel.commit_pause = %d", k.commitFault, k.pause.Milliseconds())
}

// StormReport is what a storm did during a run.
type StormReport struct {
	// TransferCounts holds the transfers that ended as intended, by their value of tessel.commit_fault.
	TransferCounts map[string]int64 `json:"transfer_counts"`
	// LockCounts holds the number of all locks of the cluster, every two seconds.
	LockCounts []int64 `json:"lock_counts"`
}

// storm keeps locks of live and crashed transfers on the hottest accounts and their entries.
type storm struct {
	*runner
	pool *client.Pool
	// transactionsPerKind is the mean number of transactions of each kind that hold locks.
	transactionsPerKind float64

	mutex  sync.Mutex
	report StormReport
	logs   []TransferLog
}

// newStorm returns a storm whose pool the caller closes.
func (r *runner) newStorm(ctx context.Context, isTessel bool) (*storm, error) {
	if !isTessel {
		return nil, errors.New("a storm needs the commit faults of Tessel, but the server is PostgreSQL")
	}
	s := &storm{runner: r, report: StormReport{TransferCounts: map[string]int64{}}}
	s.transactionsPerKind = float64(r.options.StormLockCount) / hotLocksPerTransfer / float64(len(stormKinds))
	var err error
	if s.pool, err = r.openPool(ctx, int(1.1*s.transactionsPerKind)+spareConnectionCount, math.Inf(1), r.transferPipeline.Prepare); err != nil {
		return nil, err
	}
	if err := s.pool.Exec(ctx, stormKinds[0].formatSettings()); err != nil {
		s.pool.Close()
		return nil, fmt.Errorf("start the storm: %w", err)
	}
	return s, nil
}

// run sends transfers until arrivalCtx ends, and waits for those in flight.
func (s *storm) run(ctx, arrivalCtx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	for i, kind := range stormKinds {
		g, ratePerSecond := s.generator.forkStream(s.options.Seed, streamStorm+randomStream(i)), s.transactionsPerKind/kind.lockLifetime.Seconds()
		source := newTransferSource(g, g.random.Int64(), time.Now().UnixMicro(), ratePerSecond)
		source.log.HotMerchantCount = lockedAccountCount
		loops.Go(func() {
			client.RunOpenLoop(arrivalCtx, ratePerSecond, 0, g.random, func(time.Time) func() {
				t := source.startTransfer()
				return func() { s.runTransfer(ctx, kind, source, t) }
			})
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.logs = append(s.logs, source.finishLog())
		})
	}
	for timeutil.Sleep(arrivalCtx, lockSampleInterval) {
		s.recorder.recordError("lock count", withConnection(ctx, s.pool, func(ctx context.Context, conn *pgxpool.Conn) error {
			return forEachRow(ctx, conn, func(r row) { s.report.LockCounts = append(s.report.LockCounts, r[0].number) },
				"SELECT count(*) FROM tessel.locks")
		}))
	}
}

func (s *storm) runTransfer(ctx context.Context, kind stormKind, source *transferSource, t transfer) {
	_, _, err := s.sendTransfer(ctx, s.pool, kind.formatSettings(), source, t, time.Now())
	if err != nil && client.GetSQLState(err) != sqlStateAbandoned {
		s.recorder.recordError("storm transfer", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.TransferCounts[kind.commitFault]++
}

// getLockedSeriesName returns the name of the series of a class's queries on the accounts that a storm locks.
func getLockedSeriesName(class queryClass) string { return string(class) + ", locked accounts" }

// readsLockedAccount reports whether a query is one of an account that a storm locks.
func (q *query) readsLockedAccount(p parameters) bool {
	return (q.class == classLookup || q.class == classRange) && q.getArguments(p)[0].(int64) <= lockedAccountCount
}
