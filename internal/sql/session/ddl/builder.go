package ddl

import (
	"context"
	"sync"
	"time"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/expr"
	"tessel/internal/metaclient"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/tablelock"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// discardTimeout bounds the removal of what a failed or canceled build leaves.
const discardTimeout = 5 * time.Second

// Builder checks existing rows against pending constraints and adds them to pending indexes.
//
// An online build blocks no writer. The pending definition has committed under the table's lock, so any later
// snapshot has every row that was written without it. A writer that changes an entry conflicts with the backfill on that
// entry's key, so neither can leave a stale one.
type Builder struct {
	// StagingThreshold is that of BuildInTransaction's dml.Writer.
	StagingThreshold int64
	Meta             *metaclient.Client
	Router           *routing.Router
	Transactions     *txn.Client
	Catalog          *catalog.Catalog
	TableLocks       *tablelock.Manager
	// Memory is charged for the scans and the entries of a build.
	Memory *admission.MemoryPool
	// QueryMemoryLimit bounds a query that validates a constraint, and the expressions and the sort of an index. Both use SpillDirectory, which may be nil.
	QueryMemoryLimit int64
	SpillDirectory   *spill.Directory
	// NewNames returns the planner's view of a snapshot.
	NewNames    func(context.Context, *catalog.Snapshot) planner.Catalog
	Environment *expr.Environment
	// RestrictToOwner returns the environment for the checks of a table. It is nil in a builder that validates only bounds.
	RestrictToOwner func(expr.Environment, *catalog.Relation) *expr.Environment
	// BeforeWait, unless nil, is called before an online build waits for another transaction. It may be called repeatedly and concurrently.
	BeforeWait func()
	// ProcessID and LockTimeout are those of the session that waits for the build, or 0.
	ProcessID   uint32
	LockTimeout time.Duration
}

// limitedMonitor adds the limit of account to a types.Monitor, which may be nil.
type limitedMonitor struct {
	monitor types.Monitor
	account admission.MemoryAccount
}

func (m *limitedMonitor) Report(growth int64) (err error) {
	if m.monitor != nil {
		err = m.monitor.Report(growth)
	}
	if refusal := m.account.Add(growth); refusal != nil {
		return refusal
	}
	return err
}

// newIndexEnvironment returns the environment in which one goroutine computes the entries of an index.
func (b *Builder) newIndexEnvironment() *expr.Environment {
	environment := *b.Environment
	environment.Monitor = &limitedMonitor{environment.Monitor, admission.MemoryAccount{Limit: b.QueryMemoryLimit}}
	return &environment
}

// BuildInTransaction builds pending, whose table only transaction can have written.
func (b *Builder) BuildInTransaction(ctx context.Context, transaction *txn.Transaction, editor *catalog.Editor, pending Pending) error {
	if err := b.validateChecks(ctx, transaction, editor.Snapshot(), pending); err != nil {
		return err
	}
	for _, index := range pending.Indexes {
		if err := b.backfillInTransaction(ctx, transaction, pending.Relation, index.ID); err != nil {
			return err
		}
	}
	return pending.publish(ctx, editor)
}

// BuildOnline builds pending, which the transaction with lossCheck has committed. After a failure, it tries to remove it.
func (b *Builder) BuildOnline(ctx context.Context, pending Pending, lossCheck catalog.LossCheck) error {
	err := b.buildCommitted(ctx, pending, lossCheck, catalog.BuildHeartbeatInterval, b.publishUnderLock)
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
	defer cancel()
	var isValid bool
	discardErr := b.Catalog.RunChange(ctx, func(ctx context.Context, editor *catalog.Editor) error {
		if isValid = pending.isValid(editor.Snapshot()); isValid {
			return pending.discardRedundantChecks(ctx, editor)
		}
		return pending.discard(ctx, editor)
	})
	if discardErr == nil && isValid {
		return nil
	}
	if discardErr != nil {
		return sqlerror.New(sqlerror.StatementCompletionUnknown, "the build failed (%v), and its index or constraint could not be removed (%v)", err, discardErr).
			WithHint("Drop it before you retry, or wait a minute for its removal.")
	}
	return err
}

// BuildReferencedKey is BuildOnline if pending.IsOnlyReferencedKey. A failure leaves the index to EndAbandonedBuilds.
func (b *Builder) BuildReferencedKey(ctx context.Context, pending Pending) error {
	return b.buildCommitted(ctx, pending, b.Catalog.BeginLossCheck(), catalog.BuildHeartbeatInterval, b.publishUnderLock)
}

// FinishBuild builds pending, which another statement has committed and may still be building. A failure leaves it as it is.
func (b *Builder) FinishBuild(ctx context.Context, pending Pending) error {
	return txn.HideUnknownOutcome(b.buildCommitted(ctx, pending, b.Catalog.BeginLossCheck(), 0, func(ctx context.Context, _ Pending, publish editFunc) error {
		return b.Catalog.RunChange(ctx, publish) // The session may hold table locks.
	}))
}

// FinishReferencedKeys is FinishBuild for the indexes of the referenced keys in the committed tables that earlier lacks.
func (b *Builder) FinishReferencedKeys(ctx context.Context, earlier *catalog.Snapshot) error {
	snapshot, err := b.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	for _, pending := range listPendingSince(earlier, snapshot) {
		if pending.IsOnlyReferencedKey() && earlier.LookupID(pending.Relation.ID) == nil {
			if err := b.FinishBuild(ctx, pending); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishUnderLock lets the open writers of the table commit first. The caller must hold no table lock.
func (b *Builder) publishUnderLock(ctx context.Context, pending Pending, publish editFunc) error {
	return b.TableLocks.RunChange(ctx, b.ProcessID, tablelock.WaitLimit{Timeout: b.LockTimeout, BeforeSleep: b.BeforeWait}, publish, pending.Relation)
}

// editFunc is one attempt at a change of the catalog.
type editFunc = func(context.Context, *catalog.Editor) error

// buildCommitted builds pending, and then has runChange commit its publication. Its first heartbeat follows heartbeatDelay.
func (b *Builder) buildCommitted(
	ctx context.Context, pending Pending, lossCheck catalog.LossCheck, heartbeatDelay time.Duration, runChange func(context.Context, Pending, editFunc) error,
) error {
	var heartbeats sync.WaitGroup
	defer heartbeats.Wait()
	ctx, stopHeartbeats := context.WithCancel(ctx)
	defer stopHeartbeats()
	heartbeats.Go(func() { b.Catalog.SendBuildHeartbeats(ctx, pending.Relation.Table.ID, heartbeatDelay) })
	err := b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) error {
		return b.validateChecks(ctx, transaction, snapshot, pending)
	})
	if err != nil {
		return err
	}
	for _, index := range pending.Indexes {
		if err := b.backfillOnline(ctx, pending, index.ID); err != nil {
			return err
		}
	}
	return runChange(ctx, pending, func(ctx context.Context, editor *catalog.Editor) error {
		if err := lossCheck.CheckStorage("build", pending.Relation.Table.ListStorageIDs); err != nil {
			return err
		}
		return pending.publish(ctx, editor)
	})
}

// runTransaction commits what body writes, in one attempt.
func (b *Builder) runTransaction(ctx context.Context, pending Pending, body func(*txn.Transaction, *catalog.Snapshot) error) error {
	transaction, err := b.Transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Close()
	snapshot, err := b.Catalog.GetSnapshot(ctx, transaction.ReadTS())
	if err != nil {
		return err
	}
	if pending.findTable(snapshot) == nil {
		return errChangedDuringBuild
	}
	if err := body(transaction, snapshot); err != nil {
		return err
	}
	_, err = transaction.Commit(ctx, nil)
	return err
}

func (b *Builder) newReader(transaction *txn.Transaction) *distributor.Reader {
	return &distributor.Reader{Router: b.Router, Transaction: transaction.Freeze(), MemoryPool: b.Memory}
}
