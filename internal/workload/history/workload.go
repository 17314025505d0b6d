package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

const (
	checkInterval = 250 * time.Millisecond
	resolverCount = 4
	// maxUnknownCount is the number of unresolved outcomes at which writers wait.
	maxUnknownCount = 256
)

// Options configures a Workload. Start from NewOptions.
type Options struct {
	// Connect opens a connection to the gateway with an index below GatewayCount. Each client keeps to one gateway.
	Connect      func(ctx context.Context, gatewayIndex int) (*pgx.Conn, error)
	GatewayCount int
	Seed         int64
	// RowCount is the number of IDs that all writers share. A large transaction writes a tenth as many rows.
	RowCount int
	// LargeNoteSize bounds the padding of each row of a large transaction, which should exceed one prewrite request.
	LargeNoteSize            int
	WriterCount, ReaderCount int
	// BurstSize is the number of further writers, which start together to form batches. It may be 0.
	BurstSize int
	// BurstRowCount bounds the further rows that a writer of a burst increments, so that its group reaches many stores.
	BurstRowCount int
	// ThinkTime is the mean time that a client waits between operations.
	ThinkTime time.Duration
	// StatementTimeout is the server's statement_timeout. A client closes its connection after twice that time.
	StatementTimeout time.Duration
	// CommitTimeout, unless 0, replaces it for the COMMIT of every other interactive transaction.
	CommitTimeout time.Duration
	// VerifyInterval, if not 0, is the mean time between two comparisons of all replicas of the cluster.
	VerifyInterval time.Duration
	// MigrationInterval, if not 0, is the mean time between two transactions that replace a table or a column beside its writers.
	MigrationInterval time.Duration
	// BackupDirectory, if not empty, receives a continuous backup, which a client restores over and over. All nodes must share it.
	BackupDirectory string
	// FollowsFeed adds a replication slot, whose stream is checked. The slot delays garbage collection while its consumer is cut off.
	FollowsFeed bool
	// OnStall, if set, is called concurrently after each answered operation.
	OnStall func(Stall)
	// Logger, if set, receives the errors other than conflicts, and the outcomes that were resolved.
	Logger *slog.Logger
}

// NewOptions returns the default options, without gateways.
func NewOptions() Options {
	return Options{
		Seed: 1, RowCount: 20_000, LargeNoteSize: 800, WriterCount: 8, ReaderCount: 6, BurstSize: 28, ThinkTime: 50 * time.Millisecond, StatementTimeout: 5 * time.Second,
		FollowsFeed: true,
	}
}

// SetURLs sets Connect and GatewayCount.
func (o *Options) SetURLs(urls []string) {
	o.GatewayCount = len(urls)
	o.Connect = func(ctx context.Context, gatewayIndex int) (*pgx.Conn, error) {
		return pgx.Connect(ctx, urls[gatewayIndex])
	}
}

func (o Options) validate() error {
	switch {
	case o.GatewayCount < 1 || o.WriterCount < 1 || o.ReaderCount < 1:
		return fmt.Errorf("there are %d gateways, %d writers and %d readers, but each count must be positive", o.GatewayCount, o.WriterCount, o.ReaderCount)
	case o.BurstSize < 0 || o.BurstRowCount < 0:
		return fmt.Errorf("the burst size %d and the number of burst rows %d must not be negative", o.BurstSize, o.BurstRowCount)
	case o.RowCount < minRowCount || int64(o.RowCount) > allIDs.last/int64(1+o.WriterCount):
		return fmt.Errorf("the row count is %d, but must be from %d to %d", o.RowCount, minRowCount, allIDs.last/int64(1+o.WriterCount))
	case o.ThinkTime < 0 || o.StatementTimeout < time.Millisecond:
		return fmt.Errorf("the think time %s must not be negative, and the statement timeout %s must be at least 1ms", o.ThinkTime, o.StatementTimeout)
	}
	return nil
}

// Workload is a running load with its checker.
type Workload struct {
	options  Options
	recorder *recorder
	// checker belongs to runChecker, and to Finish once that has returned.
	checker *checker
	// follower is nil without Options.FollowsFeed.
	follower *feedFollower
	// loadTime is when the initial rows were acknowledged.
	loadTime time.Time
	// auditorPassword is secret, because the role outlasts the run.
	auditorPassword string

	sessionCount     atomic.Uint64
	transactionCount atomic.Int64
	// Clients start no operation while suspensionCount is positive or isBacklogFull is set.
	suspensionCount atomic.Int64
	isBacklogFull   atomic.Bool

	changedRows         chan row
	unknownTransactions chan *transaction

	// loadCtx ends when no further operation may start. abandon also ends those that are running.
	loadCtx           context.Context
	stopLoad, abandon context.CancelFunc
	clients           sync.WaitGroup
	resolvers         errgroup.Group
}

// Start replaces the tables, the sequence and the role named history_*, loads the tables, and starts the clients.
// It tolerates no fault, and ctx bounds only this call. The caller must call Finish.
func Start(ctx context.Context, options Options) (*Workload, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	w := &Workload{options: options, recorder: newRecorder(), changedRows: make(chan row), unknownTransactions: make(chan *transaction, maxUnknownCount)}
	w.recorder.report.Stalls = make([]GatewayStalls, options.GatewayCount)
	w.checker, w.auditorPassword = newChecker(w.recorder.recordViolation), rand.Text()
	if err := w.newSession().createTables(ctx); err != nil {
		return nil, fmt.Errorf("create the tables: %w", err)
	}
	if options.BackupDirectory != "" {
		starter := w.newSession()
		err := starter.attempt(ctx, starter.startBackup)
		if starter.close(); err != nil {
			return nil, fmt.Errorf("start the continuous backup: %w", err)
		}
	}
	w.loadTime = time.Now()

	ctx, w.abandon = context.WithCancel(context.WithoutCancel(ctx))
	w.loadCtx, w.stopLoad = context.WithCancel(ctx)
	for writerIndex := range options.WriterCount {
		writer := w.newSession()
		w.clients.Go(func() { writer.runWriter(ctx, writerIndex) })
	}
	for range options.ReaderCount {
		reader := w.newSession()
		w.clients.Go(func() { reader.runReader(ctx) })
	}
	for range options.BurstSize {
		writer := w.newSession()
		w.clients.Go(func() { writer.runBurstWriter(ctx) })
	}
	for range resolverCount {
		resolver := w.newSession()
		w.resolvers.Go(func() error { return resolver.runResolver(ctx) })
	}
	w.clients.Go(w.newSession().monitorLocks)
	w.startItemClients(ctx)
	w.startSequenceClients(ctx)
	w.clients.Go(func() { w.runGrantClients(ctx) })
	if options.VerifyInterval > 0 {
		w.clients.Go(func() { w.newSession().runReplicaVerifier(ctx) })
	}
	if options.MigrationInterval > 0 {
		w.startMigrationClients(ctx)
	}
	if options.BackupDirectory != "" {
		w.clients.Go(func() { w.newSession().runRestorer(ctx) })
	}
	if w.follower != nil {
		w.clients.Go(func() { _ = w.follower.followUntil(w.loadCtx, math.MaxUint64) }) // It fails when the load ends.
	}
	w.clients.Go(w.runChecker)
	return w, nil
}

// Violated returns a channel that is closed at the first violation.
func (w *Workload) Violated() <-chan struct{} { return w.recorder.violated }

// GetReport returns the counts so far.
func (w *Workload) GetReport() *Report { return w.recorder.copyReport() }

// Finish stops the clients, waits until no lock is left, resolves the unknown outcomes, compares
// all rows with the model, and checks the remaining events. The cluster must recover before ctx
// ends. The error is nil only if all of that succeeded without a violation. The report is never nil.
func (w *Workload) Finish(ctx context.Context) (*Report, error) {
	defer w.abandon()
	defer context.AfterFunc(ctx, w.abandon)()
	w.stopLoad()
	w.clients.Wait()
	_, err := w.WaitForNoLocks(ctx)
	if _, isRecorded := errors.AsType[Violation](err); isRecorded {
		err = nil
	}
	close(w.unknownTransactions)
	if err = errors.Join(err, w.resolvers.Wait()); err == nil {
		verifier := w.newSession()
		defer verifier.close()
		err = errors.Join(w.newSession().readAllTables(ctx), verifier.retry(ctx, verifier.checkItems))
	}
	if w.follower != nil && err == nil {
		err = w.follower.finish(ctx)
	}
	// After an error some outcomes may be missing, so the events that follow them cannot be checked.
	if w.checkEvents(); err == nil {
		w.checker.advance(protocol.MaxTimestamp)
		w.checkEvents()
	}
	report := w.GetReport()
	return report, errors.Join(report.joinViolations(), err)
}

func (w *Workload) runChecker() {
	for timeutil.Sleep(w.loadCtx, checkInterval) {
		w.checkEvents()
	}
}

func (w *Workload) checkEvents() {
	commits, reads, refusals, limit := w.recorder.takeEvents()
	w.checker.refusals = append(w.checker.refusals, refusals...)
	for _, commit := range commits {
		w.checker.addCommit(commit)
	}
	for _, read := range reads {
		w.checker.addRead(read)
	}
	w.checker.advance(limit)
	w.isBacklogFull.Store(len(w.checker.commits)+len(w.checker.reads) > maxPendingEventCount)
	w.recorder.updateReport(func(report *Report) {
		report.CheckedReadCount, report.SkippedReadCount = w.checker.checkedReadCount, w.checker.skippedReadCount
	})
}

func (w *Workload) waitUntilResumed() {
	for w.suspensionCount.Load() > 0 && timeutil.Sleep(w.loadCtx, retryDelay) {
	}
}

// waitForTurn waits for the think time, and reports whether the load continues. If changedRow is not
// nil, a commit may end the wait early, and stores one of its rows there.
func (s *session) waitForTurn(changedRow *row) bool {
	var changedRows <-chan row
	if changedRow != nil {
		changedRows = s.changedRows
	}
	select {
	case <-time.After(time.Duration(s.random.ExpFloat64() * float64(s.options.ThinkTime))):
	case received := <-changedRows:
		*changedRow = received
	case <-s.loadCtx.Done():
	}
	return s.waitUntilAdmitted()
}

// waitUntilAdmitted waits while no operation may start, and reports whether the load continues.
func (s *session) waitUntilAdmitted() bool {
	for s.isBacklogFull.Load() && timeutil.Sleep(s.loadCtx, checkInterval) {
	}
	s.waitUntilResumed()
	return s.loadCtx.Err() == nil
}
