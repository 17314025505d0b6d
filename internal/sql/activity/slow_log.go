package activity

import (
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// An outage makes every statement slow, so the log takes slowLogRate lines per second after a burst.
const slowLogRate, slowLogBurst = 10, 100

type slowLog struct {
	logger *slog.Logger
	// Statements that have scanned a table have a limit of their own, because they are far fewer than commits.
	limiter, scanLimiter *rate.Limiter
	total                prometheus.Counter
	// skippedCount counts the statements since the last line that the limiter has refused.
	skippedCount atomic.Int64
}

func (l *slowLog) initialize(config Config) {
	l.logger, l.limiter, l.scanLimiter = config.Logger, rate.NewLimiter(slowLogRate, slowLogBurst), rate.NewLimiter(slowLogRate, slowLogBurst)
	l.total = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "tessel_sql_slow_queries_total", Help: "Statements that took at least --slow-query-threshold.",
	})
}

func (l *slowLog) write(hasScanned bool, attributes ...any) {
	limiter := l.limiter
	if hasScanned {
		limiter = l.scanLimiter
	}
	if l.total.Inc(); !limiter.Allow() {
		l.skippedCount.Add(1)
		return
	}
	if skippedCount := l.skippedCount.Swap(0); skippedCount > 0 {
		attributes = append(attributes, "skipped_count", skippedCount)
	}
	l.logger.Warn("slow query", attributes...)
}
