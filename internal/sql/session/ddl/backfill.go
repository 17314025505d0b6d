package ddl

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/tablescan"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxRepairedEntryCount bounds the entries of a transaction that writes what a chunk has left.
	maxRepairedEntryCount = 16 << 10
	// maxConflictCount bounds the consecutive conflicts of such transactions.
	maxConflictCount = 1000
	// unreportedWaitTimeout bounds their wait for a row lock without a call of Builder.BeforeWait. Short waits are usual under load.
	unreportedWaitTimeout = time.Second
)

// conflictBackoff paces them. Together they outlast the staged entries of a failed gateway.
var conflictBackoff = timeutil.Backoff{Min: time.Millisecond, Max: 32 * time.Millisecond}

func getRowSpans(relation *catalog.Relation) keys.SpanSet {
	return keys.NewSpanSet(keys.TableSpan(relation.Table.ID))
}

// scanRows passes the rows of spans to consume, in any order. They have only the columns of index, and are reused.
func (b *Builder) scanRows(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, index *expr.IndexEncoder, spans keys.SpanSet,
	consume func(rows [][]types.Datum) error,
) error {
	ordinals := slices.DeleteFunc(relation.Table.ListOrdinals(), func(ordinal int) bool { return !index.ReadsColumn(ordinal) })
	scan := plan.Scan{Table: relation.Table, Columns: ordinals}
	var rows [][]types.Datum
	return tablescan.Scanner{Reader: b.newReader(transaction)}.Scan(ctx, scan, spans, 0, func(batch *vector.Batch) error {
		if len(rows) < batch.RowCount {
			rows = dml.NewRows(batch.RowCount, len(relation.Table.Columns))
		}
		for column, ordinal := range scan.Columns {
			for i, row := range rows[:batch.RowCount] {
				row[ordinal] = batch.Columns[column].Get(i)
			}
		}
		return consume(rows[:batch.RowCount])
	})
}

// backfillInTransaction writes to transaction the entries of all rows that it reads.
func (b *Builder) backfillInTransaction(ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, indexID keys.TableID) error {
	writer, index := dml.Writer{Buffer: &dml.Buffer{Transaction: transaction}, Table: relation, Environment: b.newIndexEnvironment()}, relation.FindIndex(indexID)
	writer.StagingThreshold = b.StagingThreshold
	defer writer.Close()
	err := b.scanRows(ctx, transaction.Freeze(), relation, index, getRowSpans(relation), func(rows [][]types.Datum) error {
		return writer.Backfill(ctx, index, rows)
	})
	if err != nil {
		return err
	}
	return writer.FinishStaging()
}

// backfillOnline writes the entries of one snapshot. A writer that has changed an entry since then has left a version
// or a lock on its key, so the chunk skips that entry, and its row is read again.
func (b *Builder) backfillOnline(ctx context.Context, pending Pending, indexID keys.TableID) error {
	return b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) error {
		relation := pending.findTable(snapshot)
		sorter := entrySorter{Builder: b, rows: transaction.Freeze(), relation: relation, index: relation.FindIndex(indexID)}
		sorter.finishChunk = func(ctx context.Context, unwritten []txn.Row) error {
			if len(unwritten) == 0 { // This ends the build of a dropped index.
				return b.runTransaction(ctx, pending, func(*txn.Transaction, *catalog.Snapshot) error { return nil })
			}
			return b.repairEntries(ctx, pending, indexID, unwritten)
		}
		return sorter.writeAllEntries(ctx)
	})
}

// isRepeatable reports whether err is a conflict or an unknown outcome. Indexing a row twice does no harm.
func isRepeatable(err error) bool {
	return clustererror.HasType[*txn.ConflictError](err) || clustererror.HasType[*txn.UnknownOutcomeError](err)
}

// repairEntries indexes the current versions of the rows of entries.
func (b *Builder) repairEntries(ctx context.Context, pending Pending, indexID keys.TableID, entries []txn.Row) error {
	return commitInParts(ctx, entries, func(part []txn.Row) error {
		repairPart := func(processID uint32, lockTimeout time.Duration) error {
			return b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) error {
				transaction.ProcessID, transaction.LockTimeout = processID, lockTimeout
				return b.backfillRowsOfEntries(ctx, transaction, pending.findTable(snapshot), indexID, part)
			})
		}
		if b.BeforeWait != nil && (b.LockTimeout == 0 || b.LockTimeout > unreportedWaitTimeout) {
			// Without a process ID, this wait is in no deadlock that BeforeWait would end.
			if err := repairPart(0, unreportedWaitTimeout); !errors.Is(err, txn.ErrLockTimeout) {
				return err
			}
			b.BeforeWait()
		}
		return repairPart(b.ProcessID, b.LockTimeout)
	})
}

// commitInParts calls commit for consecutive parts of entries, which shrink after each conflict.
func commitInParts(ctx context.Context, entries []txn.Row, commit func(part []txn.Row) error) error {
	for entryLimit, conflictCount, delay := maxRepairedEntryCount, 0, time.Duration(0); len(entries) > 0; {
		part := entries[:min(entryLimit, len(entries))]
		switch err := commit(part); {
		case err == nil:
			entries, entryLimit, conflictCount, delay = entries[len(part):], min(2*entryLimit, maxRepairedEntryCount), 0, 0
		case isRepeatable(err) && conflictCount < maxConflictCount:
			entryLimit, conflictCount, delay = max(len(part)/4, 1), conflictCount+1, conflictBackoff.GetNextDelay(delay)
			if !timeutil.Sleep(ctx, rand.N(delay)) {
				return ctx.Err()
			}
		default:
			return txn.HideUnknownOutcome(err)
		}
	}
	return nil
}

func (b *Builder) backfillRowsOfEntries(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, indexID keys.TableID, entries []txn.Row,
) (err error) {
	index, rowKeys := relation.FindIndex(indexID), make([]keys.Key, len(entries))
	for i, entry := range entries {
		if rowKeys[i], err = index.DecodeRowKey(entry.Key, entry.Value); err != nil {
			return err
		}
	}
	values, err := transaction.BatchGet(ctx, rowKeys)
	if err != nil {
		return err
	}
	var rows [][]types.Datum
	for i, value := range values {
		if value == nil {
			continue
		}
		row, err := relation.Codec().DecodeRow(rowKeys[i], value)
		if err != nil {
			return err
		}
		rows = append(rows, row)
	}
	writer := dml.Writer{Buffer: &dml.Buffer{Transaction: transaction}, Table: relation, Environment: b.newIndexEnvironment()}
	return writer.Backfill(ctx, index, rows)
}
