package session

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/exec"
	"tessel/internal/exec/spill"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/system"
)

// Config holds what the sessions of a gateway share.
type Config struct {
	system.Cluster
	// QueryMemoryLimit is the default of tessel.query_memory_limit, in bytes.
	QueryMemoryLimit int64
	// QueryMemory is nil, or bounds the sum of the budgets of all queries.
	QueryMemory *exec.MemoryPool
	// SpillDirectory is nil if queries may not use temporary files.
	SpillDirectory *spill.Directory
	// WriteMemoryLimit bounds the buffered writes of all sessions together, in bytes.
	WriteMemoryLimit int64
	// AllowsCommitFaults lets sessions pause and abandon their commits, for tests.
	AllowsCommitFaults bool
	Logger             *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Engine creates sessions. It is safe for concurrent use.
type Engine struct {
	config      Config
	registry    *system.Registry
	defaults    *settings.Values
	statements  statementCache
	writeMemory dml.MemoryBudget
	// implicitCommit records the commits that follow the last statement of their transaction.
	implicitCommit *activity.Statement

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
	return &Engine{
		config:         config,
		writeMemory:    dml.MemoryBudget{LimitBytes: config.WriteMemoryLimit},
		implicitCommit: activity.NewStatement("COMMIT"),
		registry:       system.NewRegistry(),
		defaults:       settings.NewDefaults(config.QueryMemoryLimit),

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
