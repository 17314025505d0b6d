package session

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/advisory"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/system"
	"tessel/internal/syncutil"
)

// Config holds what the sessions of a gateway share.
type Config struct {
	system.Cluster
	// QueryMemoryLimit is the default of tessel.query_memory_limit, in bytes.
	QueryMemoryLimit int64
	// Throttle is nil if long statements never yield their processors.
	Throttle *admission.Throttle
	// Gate is nil if sessions never yield to the messages of other nodes.
	Gate *admission.Gate
	// SpillDirectory is nil if queries may not use temporary files.
	SpillDirectory *spill.Directory
	// AllowsCommitFaults lets sessions pause and abandon their commits, for tests.
	AllowsCommitFaults bool
	Logger             *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Engine creates sessions. It is safe for concurrent use.
type Engine struct {
	config     Config
	registry   *system.Registry
	defaults   *settings.Values
	statements statementCache
	// preparedMemory has each statement that at least one session has prepared under a name.
	preparedMemory admission.MemoryAccount
	// cursorMemory has the large batches of all cursors. As one account, they cannot take the reserve for small ones.
	cursorMemory admission.MemoryAccount
	// parserPermits bounds the large texts that are being parsed, on the goroutines of parsers.
	parserPermits syncutil.Semaphore
	parsers       sync.WaitGroup
	// temporarySchemas has the names that open sessions have claimed. hasAbandonedSchema follows the removal of one.
	temporarySchemas   sync.Map
	hasAbandonedSchema syncutil.Signal
	advisoryLocks      *advisory.Client
	usesAdvisoryLocks  atomic.Bool
	// implicitCommit records the commits that follow the last statement of their transaction.
	implicitCommit *activity.Statement

	roleSessions    roleSessionCounts
	sessionCount    prometheus.Gauge
	rerunCount      prometheus.Counter
	errorCounts     *prometheus.CounterVec
	queryDurations  prometheus.Histogram
	commitDurations prometheus.Histogram
}

// NewEngine returns an engine. It starts no goroutine.
func NewEngine(config Config) *Engine {
	factory := promauto.With(config.Registerer)
	buckets := prometheus.ExponentialBuckets(0.00025, 2, 18)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessel_sql_clock_offset_seconds", Help: "How far the database's clock, which now() reads, is ahead of this gateway's wall clock.",
	}, func() float64 { return time.Until(config.Meta.ConvertLocalTime(time.Now())).Seconds() })
	return &Engine{
		config:             config,
		statements:         statementCache{generationBytes: min(config.Memory.GetLimit()/cacheGenerationsPerPool, maxCacheGenerationBytes)},
		preparedMemory:     admission.MemoryAccount{Pool: config.Memory},
		cursorMemory:       admission.MemoryAccount{Pool: config.Memory},
		parserPermits:      syncutil.NewSemaphore(exec.GetMaxWorkerCount()),
		hasAbandonedSchema: syncutil.NewSignal(),
		advisoryLocks:      advisory.NewClient(config.Transactions),
		implicitCommit:     activity.NewStatement("COMMIT"),
		registry:           system.NewRegistry(),
		defaults:           settings.NewDefaults(config.QueryMemoryLimit),

		sessionCount: factory.NewGauge(prometheus.GaugeOpts{Name: "tessel_sql_sessions", Help: "Open SQL sessions."}),
		rerunCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tessel_sql_transaction_reruns_total", Help: "Transactions that the gateway ran again after a conflict."}),
		errorCounts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tessel_sql_errors_total", Help: "Statements that failed."}, []string{"sqlstate"}),
		queryDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tessel_sql_query_seconds", Help: "Execution time of SELECT statements.", Buckets: buckets}),
		commitDurations: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tessel_sql_commit_seconds", Help: "Commit time of write transactions, reruns included.", Buckets: buckets}),
	}
}

// GetActivity returns the tracker of the engine's sessions.
func (e *Engine) GetActivity() *activity.Tracker { return e.config.Activity }

// GetMemoryPool returns the pool of the gateway.
func (e *Engine) GetMemoryPool() *admission.MemoryPool { return e.config.Memory }

// Close follows the end of all sessions. It waits for the parsers of canceled statements, and for the transactions of advisory locks.
func (e *Engine) Close() {
	e.advisoryLocks.Close()
	e.parsers.Wait()
}
