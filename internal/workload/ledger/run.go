package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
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
	// Tessel gets a connection for each arrival of connectionHeadroom. With fewer, a short stall would
	// queue arrivals in this process, and cap the size of the batches that work the queue off.
	connectionHeadroom                                 = 500 * time.Millisecond
	minTesselConnectionCount, maxTesselConnectionCount = 128, 4096
	// minOpenConnectionCount covers the bursts of a low rate.
	minOpenConnectionCount = 16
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
	// DeleteRate is the number of loaded transfers per second that retention deletes, oldest first.
	DeleteRate float64
	Seed       int64
	// StormLockCount is the number of locks of live and crashed transfers to keep on the hottest accounts and their entries.
	StormLockCount int
	// ChecksOverdrafts puts a CHECK on the accounts' balances. A run that writes without it drops that constraint.
	ChecksOverdrafts bool
	// SendsPayments sends each transfer as a payment, statement by statement.
	SendsPayments bool
	// StartTime delays the load, so that several runs start together.
	StartTime time.Time
	// SkipsVerification leaves the exact check to a later Verify.
	SkipsVerification bool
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
	// transferPipeline is prepared on each connection that sends transfers.
	transferPipeline *client.Pipeline
	generator        *generator
	history          *history
	recorder         *recorder
	// storm is nil if the run has none.
	storm *storm
}

// Run sends transfers and queries open-loop and checks the answers. If the load has run, it returns a
// report, also together with an error. The error wraps ErrWrongAnswer if any answer was wrong.
func Run(ctx context.Context, options RunOptions) (*Report, error) {
	if !(min(options.WriteRate, options.QueryRate, options.DeleteRate) >= 0) || options.Duration < 0 {
		return nil, fmt.Errorf("the write rate %g, query rate %g, delete rate %g and duration %s must not be negative",
			options.WriteRate, options.QueryRate, options.DeleteRate, options.Duration)
	}
	if options.StormLockCount < 0 || options.StormLockCount > maxStormLockCount {
		return nil, fmt.Errorf("the storm's lock count is %d, but must be from 0 to %d", options.StormLockCount, maxStormLockCount)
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
	if options.WriteRate > 0 {
		if err := controlPool.WithConnection(ctx, func(conn *pgxpool.Conn) error { return setOverdraftCheck(ctx, conn, options.ChecksOverdrafts) }); err != nil {
			return nil, err
		}
	}
	if options.WriteRate > 0 && options.SendsPayments {
		if err := controlPool.WithConnection(ctx, func(conn *pgxpool.Conn) error { return createPaymentTable(ctx, conn, isTessel) }); err != nil {
			return nil, err
		}
	}
	r := &runner{options: options, transferPipeline: newTransferPipeline()}
	if err := controlPool.WithConnection(ctx, func(conn *pgxpool.Conn) error { return r.readLedger(ctx, conn) }); err != nil {
		return nil, err
	}
	writeConnectionCount, queryConnectionCount := postgresWriteConnectionCount, postgresQueryConnectionCount
	if isTessel {
		writeConnectionCount, queryConnectionCount = countTesselConnections(options.WriteRate), countTesselConnections(options.QueryRate)
	}
	r.options.WriteConnectionCount = cmp.Or(options.WriteConnectionCount, writeConnectionCount)
	if r.writePool, err = r.openPool(ctx, r.options.WriteConnectionCount, options.WriteRate, r.transferPipeline.Prepare); err != nil {
		return nil, err
	}
	defer r.writePool.Close()
	prepareMix := func(ctx context.Context, conn *pgx.Conn) error { return prepareQueries(ctx, conn, mix) }
	if r.queryPool, err = r.openPool(ctx, cmp.Or(options.QueryConnectionCount, queryConnectionCount), options.QueryRate, prepareMix); err != nil {
		return nil, err
	}
	defer r.queryPool.Close()
	if options.StormLockCount > 0 {
		if r.storm, err = r.newStorm(ctx, isTessel); err != nil {
			return nil, err
		}
		defer r.storm.pool.Close()
	}
	select {
	case <-time.After(time.Until(options.StartTime)):
	case <-options.Stop:
	case <-ctx.Done():
	}
	var monitor *clusterMonitor
	if isTessel {
		if monitor, err = startClusterMonitor(ctx, controlPool); err != nil {
			return nil, err
		}
	}

	report := r.sendLoad(ctx, mix, controlPool)
	var monitorErr, verifyErr error
	if monitor != nil {
		report.Cluster, monitorErr = monitor.buildReport(ctx)
	}
	if !options.SkipsVerification {
		verifyErr = Verify(ctx, options.URLs, report, options.Seed)
	}
	return report, errors.Join(r.recorder.firstWrongAnswer, verifyErr, monitorErr)
}

func countTesselConnections(ratePerSecond float64) int {
	return int(min(max(ratePerSecond*connectionHeadroom.Seconds(), minTesselConnectionCount), maxTesselConnectionCount))
}

// openPool returns a pool that already has the connections for the arrivals of one second, so that
// the latencies do not include TLS handshakes, authentication and prepare.
func (r *runner) openPool(ctx context.Context, connectionCount int, ratePerSecond float64, prepare func(context.Context, *pgx.Conn) error) (*client.Pool, error) {
	pool, err := client.NewPreparedPool(r.options.URLs, connectionCount, prepare)
	if err == nil && ratePerSecond > 0 {
		pool.Connect(ctx, int(min(max(ratePerSecond, minOpenConnectionCount), float64(connectionCount))))
	}
	return pool, err
}

func prepareQueries(ctx context.Context, conn *pgx.Conn, mix []*query) error {
	for _, q := range mix {
		if _, err := conn.Prepare(ctx, q.sql, q.sql); err != nil {
			return err
		}
	}
	return nil
}

// readLedger reads the dataset's parameters and, if there are queries to check, the balances at the start of the run.
func (r *runner) readLedger(ctx context.Context, conn *pgxpool.Conn) error {
	dataset, err := readDataset(ctx, conn)
	if err != nil {
		return err
	}
	r.generator, r.history = newGenerator(dataset), newHistory(dataset)
	if r.options.QueryRate == 0 {
		return nil
	}
	var accountID, balance int64
	// pgx reports the error of Query again when the rows are read.
	rows, _ := conn.Query(ctx, "SELECT account_id, balance FROM accounts WHERE account_id BETWEEN 1 AND $1", dataset.AccountCount)
	_, err = pgx.ForEachRow(rows, []any{&accountID, &balance}, func() error {
		r.history.accounts[accountID].balance = balance
		return nil
	})
	return err
}

// sendLoad runs the arrivals until the duration has passed, and waits for the operations in flight.
func (r *runner) sendLoad(ctx context.Context, mix []*query, controlPool *client.Pool) *Report {
	r.recorder = newRecorder()
	arrivalCtx, stopArrivals := context.WithCancel(ctx)
	var loops, background sync.WaitGroup
	source := newTransferSource(r.generator, r.options.Seed, time.Now().UnixMicro(), r.options.WriteRate)
	source.log.HasPayments = r.options.SendsPayments
	loops.Go(func() {
		// With more operations than connections, those that wait for a slow server leave some to the others.
		maxRunningCount, random := 2*r.options.WriteConnectionCount, r.generator.forkStream(r.options.Seed, streamTransferArrivals).random
		client.RunOpenLoop(arrivalCtx, r.options.WriteRate, maxRunningCount, random, func(arrivalTime time.Time) func() {
			t := source.startTransfer()
			return func() {
				connectionTime, retryCount, err := r.sendTransfer(ctx, r.writePool, "", source, t, arrivalTime)
				r.recorder.recordTransfer(time.Since(arrivalTime), connectionTime.Sub(arrivalTime), retryCount, err)
				if r.options.SendsPayments && err == nil && t.ID%repeatedPaymentInterval == 0 {
					r.recorder.recordError("repeated payment", withConnection(ctx, r.writePool, func(ctx context.Context, conn *pgxpool.Conn) error {
						return repeatPayment(ctx, conn.Conn(), t)
					}))
				}
			}
		})
	})
	loops.Go(func() {
		g := r.generator.forkStream(r.options.Seed, streamQueries)
		client.RunOpenLoop(arrivalCtx, r.options.QueryRate, 0, g.random, func(arrivalTime time.Time) func() {
			q, p := g.drawQuery(mix), g.drawParameters()
			return func() { r.runQuery(ctx, q, p, arrivalTime) }
		})
	})
	if r.options.DeleteRate > 0 {
		background.Go(func() { r.runRetention(ctx, arrivalCtx.Done(), controlPool) })
	}

	if r.storm != nil {
		background.Go(func() { r.storm.run(ctx, arrivalCtx) })
	}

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
	r.recorder.stopClock()
	background.Wait()
	report := r.recorder.buildReport()
	report.TransferLogs = []TransferLog{source.finishLog()}
	if r.storm != nil {
		report.Storm, report.TransferLogs = &r.storm.report, append(report.TransferLogs, r.storm.logs...)
	}
	return report
}

var queueDeadlines, statementDeadlines client.SharedDeadlines

// withConnection calls use with a connection of pool, under the timeouts of an operation.
func withConnection(ctx context.Context, pool *client.Pool, use func(context.Context, *pgxpool.Conn) error) error {
	return withConnectionSince(ctx, pool, time.Now(), use)
}

// withConnectionSince is withConnection for an operation that has waited since arrivalTime.
func withConnectionSince(ctx context.Context, pool *client.Pool, arrivalTime time.Time, use func(context.Context, *pgxpool.Conn) error) error {
	conn, err := pool.Acquire(queueDeadlines.GetContext(ctx, arrivalTime.Add(queueTimeout)))
	if err != nil {
		return fmt.Errorf("no connection: %w", err)
	}
	defer conn.Release()
	return use(statementDeadlines.GetContext(ctx, time.Now().Add(statementTimeout)), conn)
}

// sendTransfer commits a transfer, after settingsSQL unless that is empty, and records its outcome.
// connectionTime is when it has got a connection, or given up.
func (r *runner) sendTransfer(
	ctx context.Context, pool *client.Pool, settingsSQL string, source *transferSource, t transfer, arrivalTime time.Time,
) (connectionTime time.Time, retryCount int, err error) {
	result, send := outcomeFailed, r.sendPipeline
	if source.log.HasPayments {
		send = sendPayment
	}
	err = withConnectionSince(ctx, pool, arrivalTime, func(ctx context.Context, conn *pgxpool.Conn) (err error) {
		if connectionTime = time.Now(); settingsSQL != "" {
			if _, err := conn.Exec(ctx, settingsSQL); err != nil {
				return err
			}
		}
		retryCount, err = commitTransfer(ctx, conn.Conn(), t, send)
		result = classifyOutcome(err)
		return err
	})
	source.recordOutcome(t, result)
	if result == outcomeCommitted {
		r.history.recordCommit(t)
	}
	return cmp.Or(connectionTime, time.Now()), retryCount, err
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
		err = r.checkAnswer(ctx, q, rows, p, before)
	}
	r.recorder.recordQuery(q, r.storm != nil && q.readsLockedAccount(p), latency, err)
}

// checkAnswer checks an answer. Any run may have deleted transfers since this one last read their
// count, so a failed check is repeated with the current count, which is at least that of the answer's snapshot.
func (r *runner) checkAnswer(ctx context.Context, q *query, rows []row, p parameters, before *acknowledgedState) error {
	if q.checkAnswer(rows, p, before) == nil {
		return nil
	}
	err := withConnection(ctx, r.queryPool, func(ctx context.Context, conn *pgxpool.Conn) error {
		dataset, err := readDataset(ctx, conn)
		if err == nil {
			before.advanceRetention(dataset)
			r.history.advanceRetention(dataset)
		}
		return err
	})
	if checkErr := q.checkAnswer(rows, p, before); checkErr != nil {
		return errors.Join(checkErr, err)
	}
	return nil
}
