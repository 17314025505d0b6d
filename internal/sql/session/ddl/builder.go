package ddl

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/clustererror"
	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/plan"
	"tessel/internal/routing"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// A backfill transaction covers about maxChunkRowCount rows, and fewer after a conflict.
	maxChunkRowCount    = 16 << 10
	backfillWorkerCount = 8
	lockPollInterval    = 20 * time.Millisecond
	// discardTimeout bounds the removal of what a failed or canceled build leaves.
	discardTimeout = 5 * time.Second
)

// Builder checks existing rows against pending constraints and adds them to pending indexes.
//
// It blocks no writer. Once the pending definition has committed, every commit that began to check
// the catalog later enforces it. A commit that checked earlier already holds its locks, so the
// builder waits for those locks to go. Any later snapshot then has every row that was written
// without the definition. A writer that changes an entry conflicts with the backfill on that
// entry's key, so neither can leave a stale one.
type Builder struct {
	Meta         *metaclient.Client
	Router       *routing.Router
	Transactions *txn.Client
	Catalog      *catalog.Catalog
	// NewNames returns the planner's view of a snapshot.
	NewNames    func(context.Context, *catalog.Snapshot) planner.Catalog
	Environment *expr.Environment
}

// BuildInTransaction builds pending, whose table only transaction can have written.
func (b *Builder) BuildInTransaction(ctx context.Context, transaction *txn.Transaction, editor *catalog.Editor, pending Pending) error {
	if err := b.validateChecks(ctx, transaction, editor.Snapshot(), pending); err != nil {
		return err
	}
	if _, err := b.backfillChunk(ctx, &dml.Buffer{Transaction: transaction}, pending.Relation, pending, keys.TableSpan(pending.Relation.Table.ID), math.MaxInt64); err != nil {
		return err
	}
	return pending.publish(ctx, editor)
}

// BuildOnline builds pending, which has committed. After a failure, it tries to remove it.
func (b *Builder) BuildOnline(ctx context.Context, pending Pending) error {
	err := b.buildCommitted(ctx, pending)
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
	defer cancel()
	if discardErr := b.Catalog.RunChange(ctx, pending.discard); discardErr != nil {
		return sqlerror.New(sqlerror.StatementCompletionUnknown, "the build failed (%v), and its index or constraint could not be removed (%v)", err, discardErr).
			WithHint("Drop it before you retry.")
	}
	return err
}

func (b *Builder) buildCommitted(ctx context.Context, pending Pending) error {
	span := keys.TableSpan(pending.Relation.Table.ID)
	if err := b.waitForLocks(ctx, span); err != nil {
		return err
	}
	err := b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) error {
		return b.validateChecks(ctx, transaction, snapshot, pending)
	})
	if err != nil {
		return err
	}
	if len(pending.Indexes) > 0 {
		if err := b.backfillTable(ctx, pending, span); err != nil {
			return err
		}
	}
	return b.Catalog.RunChange(ctx, pending.publish)
}

// waitForLocks returns once the transactions that have started have no lock in span.
func (b *Builder) waitForLocks(ctx context.Context, span keys.Span) error {
	now, err := b.Meta.GetTimestamp(ctx)
	for err == nil {
		var locks []txn.Lock
		if locks, err = b.Transactions.ListLocks(ctx, span, now); len(locks) == 0 {
			break
		}
		if !timeutil.Sleep(ctx, lockPollInterval) {
			return ctx.Err()
		}
	}
	return err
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
	return &distributor.Reader{Router: b.Router, Transaction: transaction.Freeze()}
}

func (b *Builder) validateChecks(ctx context.Context, transaction *txn.Transaction, snapshot *catalog.Snapshot, pending Pending) error {
	name := pending.findTable(snapshot).Name
	for _, check := range pending.Checks {
		statements, err := parser.Parse("SELECT FROM public." + expr.QuoteIdentifier(name) + " WHERE NOT (" + check.Expression + ") LIMIT 1")
		if err != nil {
			return err
		}
		planned, err := planner.Plan(b.NewNames(ctx, snapshot), statements[0], nil)
		if err != nil {
			return err
		}
		err = exec.Run(ctx, planned.Query, exec.Options{Environment: b.Environment, Tables: b.newReader(transaction)}, func(*vector.Batch) error {
			if check.NotNullColumnID != 0 {
				return sqlerror.New(sqlerror.NotNullViolation, "relation %q contains null values that violate %s", name, check.Expression)
			}
			return sqlerror.New(sqlerror.CheckViolation, "check constraint %q of relation %q is violated by some row", check.Name, name)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// backfillTable cuts span into chunks of rows, which is fast, and has several workers index them.
func (b *Builder) backfillTable(ctx context.Context, pending Pending, span keys.Span) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + backfillWorkerCount)
	group.Go(func() error {
		for !span.IsEmpty() {
			chunk := span
			err := b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) (err error) {
				relation := pending.findTable(snapshot)
				chunk.End, err = b.scanChunk(ctx, transaction, relation, relation.Table.PrimaryKey, span, maxChunkRowCount, nil)
				return err
			})
			if err != nil {
				return err
			}
			span.Start = chunk.End
			group.Go(func() error { return b.backfillSpan(ctx, pending, chunk) })
		}
		return nil
	})
	return group.Wait()
}

func (b *Builder) backfillSpan(ctx context.Context, pending Pending, span keys.Span) error {
	const maxFailureCount = 1000
	// The first attempt assumes that no entry exists yet, and leaves the check to its commit.
	rowLimit, failureCount, defersChecks := int64(2*maxChunkRowCount), 0, true
	for !span.IsEmpty() {
		var resumeKey keys.Key
		err := b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) (err error) {
			buffer := &dml.Buffer{Transaction: transaction, DefersChecks: defersChecks}
			resumeKey, err = b.backfillChunk(ctx, buffer, pending.findTable(snapshot), pending, span, rowLimit)
			return err
		})
		// A chunk can be repeated, so an unknown outcome counts as a conflict.
		isConflict := clustererror.HasType[*txn.ConflictError](err) || clustererror.HasType[*txn.UnknownOutcomeError](err)
		isTooLarge := clustererror.HasType[*txn.TooLargeError](err) && rowLimit > 1
		switch {
		case err == nil:
			span.Start, rowLimit, failureCount = resumeKey, min(2*rowLimit, maxChunkRowCount), 0
		case defersChecks && clustererror.HasType[*txn.DuplicateKeyError](err):
		case (isConflict || isTooLarge) && failureCount < maxFailureCount:
			rowLimit, failureCount = max(rowLimit/4, 1), failureCount+1
		default:
			return err
		}
		defersChecks = false
	}
	return nil
}

// backfillChunk indexes the first rowLimit rows of span, and returns the key at which the rest starts.
func (b *Builder) backfillChunk(
	ctx context.Context, buffer *dml.Buffer, relation *catalog.Relation, pending Pending, span keys.Span, rowLimit int64,
) (resumeKey keys.Key, err error) {
	indexes := slices.DeleteFunc(slices.Clone(relation.IndexCodecs()), func(codec *rowcodec.IndexCodec) bool { return !pending.hasIndex(*codec.Index) })
	var ordinals []int
	for _, index := range indexes {
		ordinals = append(ordinals, index.Entries.SourceOrdinals...)
	}
	if slices.Sort(ordinals); len(ordinals) == 0 {
		return span.End, nil
	}
	writer := dml.Writer{Buffer: buffer, Table: relation}
	return b.scanChunk(ctx, buffer.Transaction, relation, slices.Compact(ordinals), span, rowLimit, func(rows [][]types.Datum) error {
		for _, index := range indexes {
			if err := writer.Backfill(ctx, index, rows); err != nil {
				return err
			}
		}
		return nil
	})
}

// scanChunk passes the first rowLimit rows of span to consume, if that is not nil, and returns the key at
// which the rest starts. The rows have only the columns at ordinals, which include the primary key.
func (b *Builder) scanChunk(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, ordinals []int, span keys.Span, rowLimit int64,
	consume func(rows [][]types.Datum) error,
) (resumeKey keys.Key, err error) {
	options := exec.Options{Environment: b.Environment, Tables: spanReader{b.newReader(transaction), span}}
	err = exec.Run(ctx, newChunkQuery(relation.Table, ordinals, rowLimit), options, func(batch *vector.Batch) error {
		if rowLimit -= int64(batch.RowCount); consume == nil {
			batch = batch.Slice(batch.RowCount-1, batch.RowCount)
		}
		rows := dml.NewRows(batch.RowCount, len(relation.Table.Columns))
		for i, row := range rows {
			for column, ordinal := range ordinals {
				row[ordinal] = batch.Columns[column].Get(i)
			}
		}
		if resumeKey = keys.Next(relation.Codec().AppendKey(nil, rows[len(rows)-1])); consume == nil {
			return nil
		}
		return consume(rows)
	})
	if rowLimit > 0 {
		resumeKey = span.End
	}
	return resumeKey, err
}

func newChunkQuery(table *schema.Table, ordinals []int, rowLimit int64) *plan.Node {
	count := expr.NewConstant(types.NewInt(rowLimit), types.Int8)
	fragment := plan.NewLimit(plan.NewScan(plan.Scan{Table: table, Columns: ordinals, IsOrdered: true}), plan.Limit{Count: count, IsPartial: true})
	return plan.NewLimit(plan.NewGather(fragment), plan.Limit{Count: count})
}

// spanReader narrows the scan of a whole table to span.
type spanReader struct {
	*distributor.Reader
	span keys.Span
}

func (r spanReader) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	request.Spans = []keys.Span{r.span}
	return r.Reader.Gather(ctx, request, deliver)
}
