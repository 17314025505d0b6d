package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"tessel/internal/workload/client"
)

const (
	// queueTimeout is how long an arrival waits for a connection before it counts as an error.
	queueTimeout = 10 * time.Second
	// statementTimeout bounds a query or a transfer with its retries.
	statementTimeout = time.Minute
	progressInterval = 5 * time.Second
	// The default connection counts fit within PostgreSQL's default max_connections.
	postgresWriteConnectionCount, postgresQueryConnectionCount = 48, 32
	tesselWriteConnectionCount, tesselQueryConnectionCount     = 512, 128
)

// RunOptions configures Run.
type RunOptions struct {
	URLs []string
	// Duration is the length of the run. With 0, it lasts until Stop is closed.
	Duration time.Duration
	// Stop ends the load early. Run still verifies the result.
	Stop <-chan struct{}
	// WriteRate and QueryRate are arrivals per second.
	WriteRate float64
	QueryRate float64
	Seed      int64
	// QueryNames restricts the mix to these queries or classes.
	QueryNames []string
	// The connection counts are upper limits. With 0, they depend on the kind of server.
	WriteConnectionCount int
	QueryConnectionCount int
	// Progress receives a line every few seconds.
	Progress io.Writer
}

type runner struct {
	options   RunOptions
	writePool *client.Pool
	queryPool *client.Pool
	generator *generator
	history   *history
	recorder  *recorder
}

// Run sends transfers and queries open-loop and checks the answers. If the load has run, it returns a
// report, also together with an error. The error wraps ErrWrongAnswer if any answer was wrong.
func Run(ctx context.Context, options RunOptions) (*Report, error) {
	if options.WriteRate < 0 || options.QueryRate < 0 || options.Duration < 0 {
		return nil, fmt.Errorf("the write rate %g, query rate %g and duration %s must not be negative",
			options.WriteRate, options.QueryRate, options.Duration)
	}
	mix, err := selectQueries(options.QueryNames)
	if err != nil {
		return nil, err
	}
	controlPool, err := client.NewPool(options.URLs, 1)
	if err != nil {
		return nil, err
	}
	defer controlPool.Close()
	isTessel, err := controlPool.IsTessel(ctx)
	if err != nil {
		return nil, err
	}
	r := &runner{options: options}
	if err := controlPool.WithConnection(ctx, func(conn *pgxpool.Conn) error { return r.readLedger(ctx, conn) }); err != nil {
		return nil, err
	}
	writeConnectionCount, queryConnectionCount := postgresWriteConnectionCount, postgresQueryConnectionCount
	var monitor *clusterMonitor
	if isTessel {
		writeConnectionCount, queryConnectionCount = tesselWriteConnectionCount, tesselQueryConnectionCount
		if monitor, err = startClusterMonitor(ctx, controlPool); err != nil {
			return nil, err
		}
	}
	if r.writePool, err = client.NewPool(options.URLs, cmp.Or(options.WriteConnectionCount, writeConnectionCount)); err != nil {
		return nil, err
	}
	defer r.writePool.Close()
	if r.queryPool, err = client.NewPool(options.URLs, cmp.Or(options.QueryConnectionCount, queryConnectionCount)); err != nil {
		return nil, err
	}
	defer r.queryPool.Close()

	report := r.sendLoad(ctx, mix)
	var monitorErr error
	if monitor != nil {
		report.Cluster, monitorErr = monitor.buildReport(ctx)
	}
	verifyErr := controlPool.WithConnection(ctx, func(conn *pgxpool.Conn) (err error) {
		report.VerifiedAnswerCount, err = verifyExactly(ctx, conn.Conn(), r.history, r.generator.fork(options.Seed+1))
		return err
	})
	if errors.Is(verifyErr, ErrWrongAnswer) {
		report.WrongAnswerCount++
	} else if verifyErr != nil {
		verifyErr = fmt.Errorf("verify the final state: %w", verifyErr)
	}
	return report, errors.Join(r.recorder.firstWrongAnswer, verifyErr, monitorErr)
}

// readLedger reads the dataset's parameters and the balances at the start of the run.
func (r *runner) readLedger(ctx context.Context, conn *pgxpool.Conn) error {
	var d Dataset
	err := conn.QueryRow(ctx, "SELECT seed, merchant_count, account_count, transfer_count, end_time FROM ledger_dataset").
		Scan(&d.Seed, &d.MerchantCount, &d.AccountCount, &d.TransferCount, &d.EndTime)
	if err != nil {
		return fmt.Errorf("read ledger_dataset, which `tessel workload ledger init` writes when it has finished: %w", err)
	}
	if err := d.validate(); err != nil {
		return err
	}
	r.generator = newGenerator(d)
	r.history = &history{
		generator: r.generator.fork(0),
		seed:      r.options.Seed,
		// The run ID is not seeded, so that runs with one seed insert different keys.
		firstTransferID: (rand.Int64N(1<<30) + 1) << runIDShift,
		accounts:        make([]accountState, d.AccountCount+1),
	}
	return forEachRow(ctx, conn, func(account row) { r.history.accounts[account[0].number].balance = account[1].number },
		"SELECT account_id, balance FROM accounts WHERE account_id BETWEEN 1 AND $1", d.AccountCount)
}

// sendLoad runs the arrivals until the duration has passed, and waits for the operations in flight.
func (r *runner) sendLoad(ctx context.Context, mix []*query) *Report {
	r.recorder = newRecorder()
	arrivalCtx, stopArrivals := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() {
		client.RunOpenLoop(arrivalCtx, r.options.WriteRate, r.generator.fork(r.options.Seed+2).random, func(arrivalTime time.Time) func() {
			t := r.history.startTransfer(max(arrivalTime.UnixMicro(), r.generator.EndTime.UnixMicro()))
			return func() { r.runTransfer(ctx, t, arrivalTime) }
		})
	})
	loops.Go(func() {
		g := r.generator.fork(r.options.Seed + 3)
		client.RunOpenLoop(arrivalCtx, r.options.QueryRate, g.random, func(arrivalTime time.Time) func() {
			q, p := g.drawQuery(mix), g.drawParameters()
			return func() { r.runQuery(ctx, q, p, arrivalTime) }
		})
	})

	var timeout <-chan time.Time
	if r.options.Duration > 0 {
		timeout = time.After(r.options.Duration)
	}
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for arrivalCtx.Err() == nil {
		select {
		case <-ticker.C:
			_, _ = fmt.Fprintln(r.options.Progress, r.recorder.takeProgress())
		case <-timeout:
			stopArrivals()
		case <-r.options.Stop:
			stopArrivals()
		case <-ctx.Done():
		}
	}
	stopArrivals()
	loops.Wait()
	return r.recorder.buildReport()
}

// withConnection calls use with a connection of pool, under the timeouts of an operation.
func withConnection(ctx context.Context, pool *client.Pool, use func(context.Context, *pgxpool.Conn) error) error {
	queueCtx, cancel := context.WithTimeout(ctx, queueTimeout)
	conn, err := pool.Acquire(queueCtx)
	cancel()
	if err != nil {
		return fmt.Errorf("no connection: %w", err)
	}
	defer conn.Release()
	ctx, cancel = context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	return use(ctx, conn)
}

func (r *runner) runTransfer(ctx context.Context, t transfer, arrivalTime time.Time) {
	result, retryCount := outcomeFailed, 0
	err := withConnection(ctx, r.writePool, func(ctx context.Context, conn *pgxpool.Conn) (err error) {
		retryCount, err = commitTransfer(ctx, conn.Conn(), t)
		result = classifyOutcome(err)
		return err
	})
	r.history.recordOutcome(t, result)
	r.recorder.recordTransfer(time.Since(arrivalTime), retryCount, err)
}

func (r *runner) runQuery(ctx context.Context, q *query, p parameters, arrivalTime time.Time) {
	var before *acknowledgedState
	var rows []row
	err := withConnection(ctx, r.queryPool, func(ctx context.Context, conn *pgxpool.Conn) (err error) {
		before = r.history.getAcknowledgedState(p)
		rows, err = fetchRows(ctx, conn, q.sql, q.getArguments(p)...)
		return err
	})
	latency := time.Since(arrivalTime)
	if err == nil {
		err = q.checkAnswer(rows, p, before)
	}
	r.recorder.recordQuery(q, latency, err)
}
