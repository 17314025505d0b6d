package apply

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
	"tessel/internal/timeutil"
)

// worker runs one epoch of a subscription.
type worker struct {
	Config
	claim *catalog.Subscription

	mu sync.Mutex
	// status is stored by the next heartbeat.
	status catalog.SubscriptionStatus
}

// runWorker runs epochs of a subscription until an error stops it, or another gateway or a statement has begun one.
func runWorker(ctx context.Context, config Config, current *catalog.Subscription, logger *slog.Logger) error {
	for delay := time.Duration(0); timeutil.Sleep(ctx, delay); {
		claim, err := config.Catalog.ClaimSubscription(ctx, current, config.GatewayName)
		if err != nil {
			return err
		}
		logger.Info("running the subscription", "applied_lsn", pglogrepl.LSN(claim.Status.AppliedLSN))
		w := &worker{Config: config, claim: claim, status: claim.Status}
		failure := w.run(ctx)
		if ctx.Err() != nil || errors.Is(failure, catalog.ErrSubscriptionChanged) {
			return nil
		}
		if w.status.AppliedLSN > claim.Status.AppliedLSN {
			delay = 0
		}
		delay = retryBackoff.GetNextDelay(delay)
		w.status.IsStreaming, w.status.Error = false, describeFailure(failure)
		if current, err = w.updateRecord(ctx, 0, func(stored *catalog.Subscription) { stored.IsEnabled = !needsOperator(failure) }); err != nil {
			return err
		} else if !current.IsEnabled {
			logger.Error("the subscription has stopped; tessel.subscriptions has the error and its remedy", "sqlstate", sqlerror.GetCode(failure))
			return nil
		}
		logger.Warn("the subscription has failed and will resume", "error", failure)
	}
	return nil
}

// needsOperator reports whether err is about the rows, a definition or a limit, so that it would recur. An error
// of the source's connection has no code here.
func needsOperator(err error) bool {
	code := string(sqlerror.GetCode(err))
	return strings.Contains("0A 22 23 42 54", code[:2]) || code == string(sqlerror.ObjectNotInPrerequisiteState)
}

// addTableName names the table in an error that an operator must correct.
func addTableName(err error, name string) error {
	if err == nil || !needsOperator(err) {
		return err
	}
	named := *sqlerror.From(err)
	named.TableName = cmp.Or(named.TableName, name) // A flush may find the duplicate of an earlier statement.
	return &named
}

func describeFailure(err error) string {
	if !needsOperator(err) {
		return err.Error()
	}
	failure := sqlerror.From(err)
	if failure.TableName != "" && failure.Hint == "" {
		failure = failure.WithHint("Correct the rows or the constraints of table %q.", failure.TableName)
	}
	parts := []string{failure.Message + "."}
	// The context of a COPY has a line number that means nothing to the operator.
	for _, part := range []string{failure.Detail, failure.Hint} {
		if part != "" {
			parts = append(parts, strings.TrimSuffix(part, ".")+".")
		}
	}
	return strings.Join(append(parts, "ALTER SUBSCRIPTION ... ENABLE then resumes."), " ")
}

func (w *worker) updateStatus(update func(*catalog.SubscriptionStatus)) catalog.SubscriptionStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	update(&w.status)
	return w.status
}

// updateRecord is Catalog.UpdateSubscription, and also stores the status.
func (w *worker) updateRecord(ctx context.Context, appliedLSN uint64, update func(*catalog.Subscription)) (*catalog.Subscription, error) {
	return w.Catalog.UpdateSubscription(ctx, w.claim, appliedLSN, func(stored *catalog.Subscription) {
		stored.Status = w.updateStatus(func(status *catalog.SubscriptionStatus) { status.HeartbeatTS = stored.Status.HeartbeatTS })
		update(stored)
	})
}

// run returns the error that has ended the epoch.
func (w *worker) run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return w.follow(ctx) })
	tasks.Go(func() error {
		for timeutil.Sleep(ctx, catalog.SubscriptionHeartbeatInterval) {
			// Another error does not end the epoch, which would discard a partial copy.
			if _, err := w.updateRecord(ctx, 0, func(*catalog.Subscription) {}); errors.Is(err, catalog.ErrSubscriptionChanged) {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (w *worker) follow(ctx context.Context) error {
	source, err := subscription.Connect(ctx, w.claim, true)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	current, err := w.checkSource(ctx, source)
	if err != nil {
		return err
	}
	if current, err = w.copyTables(ctx, current); err != nil {
		return err
	}
	return w.applyStream(ctx, source, current)
}

// checkSource fails unless the slot still has every change after the applied LSN. It returns the subscription's record.
func (w *worker) checkSource(ctx context.Context, source *subscription.Source) (*catalog.Subscription, error) {
	confirmedLSN, err := source.ReleaseSlot(ctx)
	if err != nil {
		return nil, err
	}
	system, err := pglogrepl.IdentifySystem(ctx, source.PgConn())
	if err != nil {
		return nil, err
	}
	const hint = "Restore the connection or the slot. Otherwise drop the subscription, truncate its tables and create it again."
	switch appliedLSN := pglogrepl.LSN(w.claim.Status.AppliedLSN); {
	case w.claim.SourceID != "" && system.SystemID != w.claim.SourceID:
		return nil, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has the system identifier %s, expected %s", system.SystemID, w.claim.SourceID).WithHint(hint)
	case appliedLSN != 0 && (appliedLSN < confirmedLSN || appliedLSN > system.XLogPos):
		return nil, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the tables have the changes up to %s, but replication slot %q has those from %s to %s",
			appliedLSN, w.claim.SlotName, confirmedLSN, system.XLogPos).WithHint(hint)
	}
	return w.updateRecord(ctx, 0, func(stored *catalog.Subscription) { stored.SourceID = system.SystemID })
}
