package apply

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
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
	// warning is the Error of status while the stream advances.
	warning string

	// lastListing is the latest listing of a guard, or nil. Only the goroutine that runs the epochs uses it.
	lastListing *subscription.Listing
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
		failure := classifySourceError(w.run(ctx))
		if ctx.Err() != nil || errors.Is(failure, catalog.ErrSubscriptionChanged) {
			return nil
		}
		if unenforced, isUnenforced := errors.AsType[*unenforcedKeysError](failure); isUnenforced {
			failure = w.invalidateForeignKeys(ctx, unenforced.foreignKeys)
		}
		if failure == nil || errors.Is(failure, errPublicationsSwitched) || errors.Is(failure, errTransactionOpen) {
			current, delay = claim, 0
			continue
		} else if w.status.AppliedLSN > claim.Status.AppliedLSN {
			delay = 0
		}
		delay = retryBackoff.GetNextDelay(delay)
		w.status.IsStreaming, w.status.Error = false, w.lastListing.ReviseCopyHints(describeFailure(failure, claim.Tables))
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

// classifySourceError gives a code to the errors of the source that recur at the same position of its log.
func classifySourceError(err error) error {
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	if !isRefusal {
		return err
	}
	switch code := sqlerror.Code(refusal.Code); code {
	case sqlerror.ObjectNotInPrerequisiteState, sqlerror.UndefinedObject, sqlerror.FeatureNotSupported:
		return sqlerror.New(code, "%v", err).WithHint("Correct that on the publisher. If its slot cannot pass that position, %s", subscription.RecreateHint)
	default:
		return err
	}
}

// needsOperator reports whether err is about the rows, a definition or a limit, so that it would recur. An error
// of the source's connection has no code here.
func needsOperator(err error) bool {
	code := string(sqlerror.GetCode(err))
	return strings.Contains("0A 22 23 42 54", code[:2]) || code == string(sqlerror.ObjectNotInPrerequisiteState)
}

// addTableName names the table in an error that an operator must correct.
func addTableName(err error, schemaName, name string) error {
	if err == nil || !needsOperator(err) {
		return err
	}
	named := *sqlerror.From(err)
	if named.TableName == "" { // A flush may find the duplicate of an earlier statement.
		named.SchemaName, named.TableName = schemaName, name
	}
	return &named
}

func describeFailure(err error, tables []catalog.SubscribedTable) string {
	if !needsOperator(err) {
		return err.Error()
	}
	failure := sqlerror.From(err)
	if failure.TableName != "" && failure.Hint == "" {
		failure = failure.WithHint("Correct the rows or the constraints of table %q.", failure.TableName)
		// A partition of a subscribed table cannot be copied by itself.
		if slices.ContainsFunc(tables, func(table catalog.SubscribedTable) bool {
			return table.Schema == failure.SchemaName && table.Name == failure.TableName
		}) {
			failure.Hint += " " + subscription.FormatCopyHint(pgx.Identifier{failure.SchemaName, failure.TableName}.Sanitize())
		}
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
