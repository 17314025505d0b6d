// Package apply runs subscriptions: it copies the published tables, and then applies the changes of a replication slot.
//
// One gateway at a time runs a subscription, in an epoch of its own. It commits whole source transactions, many at once, together
// with their end LSN, and confirms only committed LSNs to the source. After any error it begins a new epoch at the stored LSN.
// The rows pass through SQL sessions, so constraints, indexes and table locks treat them like any others.
package apply

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/timeutil"
)

const (
	pollInterval = 2 * catalog.SubscriptionHeartbeatInterval
	// takeoverDelay is the age of a heartbeat from which another gateway claims the subscription. A mistake costs only time.
	takeoverDelay = 10 * catalog.SubscriptionHeartbeatInterval
)

// Config holds the services of a gateway.
type Config struct {
	Catalog     *catalog.Catalog
	Engine      *session.Engine
	GatewayName string
	Logger      *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

type supervisor struct {
	Config
	maxLag, stoppedCount prometheus.Gauge
	// running has the IDs of the subscriptions that have a worker on this gateway.
	running sync.Map
	workers sync.WaitGroup
	// emptyCatalog is nil, or the last catalog, if no subscription has existed then. A new subscription changes the catalog.
	emptyCatalog *catalog.Snapshot
}

// Start runs each enabled subscription that no other gateway runs. stop returns once all their sessions have ended.
func Start(ctx context.Context, config Config) (stop func()) {
	newGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	s := &supervisor{
		Config:       config,
		maxLag:       newGauge("tessel_subscription_lag_seconds", "The highest lag of an enabled subscription behind its publisher."),
		stoppedCount: newGauge("tessel_subscriptions_stopped", "Subscriptions that an error has stopped until an operator enables them."),
	}
	ctx, cancel := context.WithCancel(ctx)
	s.workers.Go(func() {
		for timeutil.Sleep(ctx, pollInterval) {
			if err := s.poll(ctx); err != nil && ctx.Err() == nil {
				s.Logger.Debug("cannot list the subscriptions", "error", err)
			}
		}
	})
	return func() {
		cancel()
		s.workers.Wait()
	}
}

func (s *supervisor) poll(ctx context.Context) error {
	snapshot, err := s.Catalog.GetCurrentSnapshot(ctx)
	if err != nil || snapshot == s.emptyCatalog {
		return err
	}
	subscriptions, now, err := s.Catalog.ListSubscriptions(ctx)
	if err != nil {
		return err
	} else if len(subscriptions) == 0 {
		s.emptyCatalog = snapshot
	}
	var maxLag time.Duration
	stoppedCount := 0
	for _, subscription := range subscriptions {
		if subscription.GetState() == "stopped" {
			stoppedCount++
		}
		if lag, isKnown := subscription.GetLag(now); isKnown && subscription.IsEnabled {
			maxLag = max(maxLag, lag)
		}
		status := subscription.Status
		if subscription.IsEnabled && (status.GatewayName == "" || status.GatewayName == s.GatewayName || now.Sub(status.HeartbeatTS.Time()) > takeoverDelay) {
			s.startWorker(ctx, subscription)
		}
	}
	s.maxLag.Set(maxLag.Seconds())
	s.stoppedCount.Set(float64(stoppedCount))
	return nil
}

func (s *supervisor) startWorker(ctx context.Context, subscription *catalog.Subscription) {
	if _, isRunning := s.running.LoadOrStore(subscription.ID, nil); isRunning {
		return
	}
	s.workers.Go(func() {
		defer s.running.Delete(subscription.ID)
		logger := s.Logger.With("subscription", subscription.Name)
		if err := runWorker(ctx, s.Config, subscription, logger); err != nil && ctx.Err() == nil && !errors.Is(err, catalog.ErrSubscriptionChanged) {
			logger.Warn("the subscription cannot record its state, and will be claimed again", "error", err)
		}
	})
}

var retryBackoff = timeutil.Backoff{Min: 100 * time.Millisecond, Max: takeoverDelay / 2}
