package ddl

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/clustererror"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/tablescan"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// A backfill of committed rows reads the table in passes. It cuts the entries of a pass into runs with disjoint
// key ranges, and commits each run separately. A store checks and inserts adjacent keys several
// times faster than scattered ones.
const (
	maxPassBytes = 384 << 20
	// An entry is charged entryCopyCount times its key and value, and entryOverheadBytes, which bounds the runs of a pass.
	// That covers its slices in the pass and in its run, and the write buffer of the run's transaction.
	entryCopyCount, entryOverheadBytes = 2, 256
	runEntryCount                      = 16 << 10
	maxRunCount                        = maxPassBytes/entryOverheadBytes/runEntryCount + 1
	// samplesPerRun keys for each run are sorted to find the boundaries of the runs.
	samplesPerRun       = 64
	backfillWorkerCount = 16
	// runsPerRegion is the number of runs of the first pass that get one region, so that several regions apply them.
	runsPerRegion = 4
	splitTimeout  = 3 * time.Second
	// maxConflictCount bounds the consecutive conflicts of one run.
	maxConflictCount = 1000
)

var errPassFull = errors.New("the pass has reached its memory limit")

// scanRows passes the rows of span to consume, in key order. They have only the columns of index, and are reused.
func (b *Builder) scanRows(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, index *catalog.Index, span keys.Span,
	consume func(rows [][]types.Datum) error,
) error {
	scan := plan.Scan{Table: relation.Table, Columns: relation.ListReadColumns(index), IsOrdered: true}
	var rows [][]types.Datum
	return tablescan.Scanner{Reader: b.newReader(transaction)}.Scan(ctx, scan, span, 0, func(batch *vector.Batch) error {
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

func (b *Builder) backfillInTransaction(ctx context.Context, buffer *dml.Buffer, relation *catalog.Relation, indexID keys.TableID) error {
	writer, index := dml.Writer{Buffer: buffer, Table: relation, Environment: &expr.Environment{}}, relation.FindIndex(indexID)
	writer.StagingThreshold = b.StagingThreshold
	defer writer.Close()
	err := b.scanRows(ctx, buffer.Transaction, relation, index, keys.TableSpan(relation.Table.ID), func(rows [][]types.Datum) error {
		return writer.Backfill(ctx, index, rows)
	})
	if err != nil {
		return err
	}
	return writer.FinishStaging()
}

func (b *Builder) backfillOnline(ctx context.Context, pending Pending, indexID keys.TableID) (err error) {
	for span := keys.TableSpan(pending.Relation.Table.ID); err == nil && !span.IsEmpty(); {
		span.Start, err = b.runPass(ctx, pending, indexID, span)
	}
	return err
}

// runPass indexes the first rows of span, and returns the key at which the rest starts.
func (b *Builder) runPass(ctx context.Context, pending Pending, indexID keys.TableID, span keys.Span) (resumeKey keys.Key, err error) {
	// The transactions of the runs start before the snapshot of the pass. So each conflicts with every
	// writer that has changed one of its entries since that snapshot.
	var transactions [maxRunCount]*txn.Transaction
	defer func() {
		for _, transaction := range transactions {
			if transaction != nil {
				transaction.Close()
			}
		}
	}()
	var starts errgroup.Group
	for i := range transactions {
		starts.Go(func() (err error) {
			transactions[i], err = b.Transactions.Begin(ctx)
			return err
		})
	}
	if err := starts.Wait(); err != nil {
		return nil, err
	}
	memory := b.Memory.NewBoundedAccount(maxPassBytes)
	defer memory.Clear()
	var entries []rowcodec.Entry
	err = b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) (err error) {
		entries, resumeKey, err = b.readEntries(ctx, transaction, pending.findTable(snapshot), indexID, span, memory)
		return err
	})
	if err != nil {
		return nil, err
	}
	return resumeKey, b.writeRuns(ctx, span, entries, func(ctx context.Context, runIndex int, run []rowcodec.Entry) error {
		err := commitRun(ctx, transactions[runIndex], run)
		if isRepeatable(err) || clustererror.HasType[*txn.DuplicateKeyError](err) {
			return b.repeatRun(ctx, pending, indexID, run)
		}
		return err
	})
}

// backfillLocked commits the entries of the rows that owner sees, except those that owner has written itself.
func (b *Builder) backfillLocked(ctx context.Context, owner *txn.Transaction, relation *catalog.Relation, indexID keys.TableID) error {
	memory := b.Memory.NewBoundedAccount(maxPassBytes)
	defer memory.Clear()
	frozen := owner.Freeze()
	buffered, err := owner.GetPatches(ctx, keys.TableSpan(indexID))
	for span := keys.TableSpan(relation.Table.ID); err == nil && !span.IsEmpty(); {
		var entries []rowcodec.Entry
		var resumeKey keys.Key
		if entries, resumeKey, err = b.readEntries(ctx, owner, relation, indexID, span, memory); err != nil {
			break
		}
		entries = slices.DeleteFunc(entries, func(entry rowcodec.Entry) bool {
			return len(buffered) > 0 && len(mvcc.SelectPatches(buffered, keys.PointSpan(entry.Key))) > 0
		})
		err = b.writeRuns(ctx, span, entries, func(ctx context.Context, _ int, run []rowcodec.Entry) error {
			run, err := removeStagedEntries(ctx, frozen, run)
			if err != nil {
				return err
			}
			transaction, err := b.Transactions.Begin(ctx)
			if err != nil {
				return err
			}
			defer transaction.Close()
			return commitRun(ctx, transaction, run)
		})
		span.Start = resumeKey
		memory.Clear()
	}
	if duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); isDuplicate {
		return dml.NewUniqueViolation(relation, duplicate.Key)
	}
	return clustererror.HideUnknownOutcome(err)
}

// removeStagedEntries returns run without the entries that owner has staged since it defined their index.
func removeStagedEntries(ctx context.Context, owner *txn.Transaction, run []rowcodec.Entry) (kept []rowcodec.Entry, err error) {
	if len(owner.ListStagingIDs()) == 0 {
		return run, nil
	}
	entryKeys := make([]keys.Key, len(run))
	for i, entry := range run {
		entryKeys[i] = entry.Key
	}
	values, err := owner.BatchGet(ctx, entryKeys)
	for i, value := range values {
		if value == nil || !bytes.Equal(value, run[i].Value) {
			kept = append(kept, run[i])
		}
	}
	return kept, err
}

// readEntries returns the entries of as many of the first rows of span as fit in memory, and the key at which the rest starts.
func (b *Builder) readEntries(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, indexID keys.TableID, span keys.Span, memory *admission.BoundedAccount,
) (entries []rowcodec.Entry, resumeKey keys.Key, err error) {
	resumeKey, sizeBytes, index, environment := span.End, int64(0), relation.FindIndex(indexID), &expr.Environment{}
	err = b.scanRows(ctx, transaction, relation, index, span, func(rows [][]types.Datum) error {
		for _, row := range rows {
			entry, err := index.ComputeEntry(environment, row)
			if err != nil {
				return err
			}
			if entry.Key == nil {
				continue
			}
			entries = append(entries, entry)
			sizeBytes += int64(entryCopyCount*(len(entry.Key)+len(entry.Value)) + entryOverheadBytes)
			// A refusal by the pool ends the pass early, unless that would leave it too small to be worth its transactions.
			if err := memory.Resize(ctx, sizeBytes); err != nil && (ctx.Err() != nil || sizeBytes < admission.MaxUnadmittedSize) {
				return err
			} else if err != nil || sizeBytes > memory.GetLimit() {
				resumeKey = keys.Next(relation.Codec().AppendKey(nil, row))
				return errPassFull
			}
		}
		return nil
	})
	if errors.Is(err, errPassFull) {
		err = nil
	}
	return entries, resumeKey, err
}

// writeRuns cuts the entries of the pass over tableSpan into runs, and passes them to write concurrently.
func (b *Builder) writeRuns(
	ctx context.Context, tableSpan keys.Span, entries []rowcodec.Entry, write func(ctx context.Context, runIndex int, run []rowcodec.Entry) error,
) error {
	runs, boundaries := cutRuns(entries)
	if isFirstPass := len(tableSpan.Start) == keys.TablePrefixLength; isFirstPass {
		b.splitIndex(ctx, boundaries)
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(backfillWorkerCount)
	for offset := range runsPerRegion {
		for i := offset; i < len(runs); i += runsPerRegion {
			workers.Go(func() error { return write(ctx, i, runs[i]) })
		}
	}
	return workers.Wait()
}

// cutRuns distributes entries over runs of about runEntryCount. Run i+1 has the keys from boundaries[i] on.
func cutRuns(entries []rowcodec.Entry) (runs [][]rowcodec.Entry, boundaries []keys.Key) {
	runs = make([][]rowcodec.Entry, len(entries)/runEntryCount+1)
	if len(runs) == 1 {
		return [][]rowcodec.Entry{entries}, nil
	}
	sample := make([]keys.Key, len(runs)*samplesPerRun)
	for i := range sample {
		sample[i] = entries[i*len(entries)/len(sample)].Key
	}
	slices.SortFunc(sample, bytes.Compare)
	for i := 1; i < len(runs); i++ {
		boundaries = append(boundaries, sample[i*samplesPerRun])
	}
	runIndexes := make([]int, len(entries))
	var searches sync.WaitGroup
	for worker := range backfillWorkerCount {
		searches.Go(func() {
			for i := worker * len(entries) / backfillWorkerCount; i < (worker+1)*len(entries)/backfillWorkerCount; i++ {
				runIndexes[i] = sort.Search(len(boundaries), func(j int) bool { return bytes.Compare(boundaries[j], entries[i].Key) > 0 })
			}
		})
	}
	searches.Wait()
	for i := range runs {
		runs[i] = make([]rowcodec.Entry, 0, runEntryCount*5/4)
	}
	for i, entry := range entries {
		runs[runIndexes[i]] = append(runs[runIndexes[i]], entry)
	}
	return runs, boundaries
}

func (b *Builder) splitIndex(ctx context.Context, boundaries []keys.Key) {
	var splitKeys []keys.Key
	for i := runsPerRegion - 1; i < len(boundaries); i += runsPerRegion {
		splitKeys = append(splitKeys, boundaries[i])
	}
	if len(splitKeys) > 0 {
		ctx, cancel := context.WithTimeout(ctx, splitTimeout)
		defer cancel()
		// The splits only make the build faster.
		_ = b.Meta.SplitAt(ctx, slices.CompactFunc(splitKeys, bytes.Equal)...)
	}
}

// commitRun writes run on the assumption that no other transaction has touched its keys.
func commitRun(ctx context.Context, transaction *txn.Transaction, run []rowcodec.Entry) error {
	// Without a read, a transaction of inserts would be moved to a later start timestamp.
	transaction.MarkRead()
	slices.SortFunc(run, func(a, b rowcodec.Entry) int { return bytes.Compare(a.Key, b.Key) })
	for _, entry := range run {
		write := transaction.Put
		if entry.IsUnique {
			write = transaction.Insert
		}
		if err := write(entry.Key, entry.Value); err != nil {
			return err
		}
	}
	_, err := transaction.Commit(ctx, nil)
	return err
}

// isRepeatable reports whether err is a conflict or an unknown outcome. Indexing a row twice does no harm.
func isRepeatable(err error) bool {
	return clustererror.HasType[*txn.ConflictError](err) || clustererror.HasType[*txn.UnknownOutcomeError](err)
}

// repeatRun indexes the current versions of the rows of run, in transactions that shrink after each conflict.
func (b *Builder) repeatRun(ctx context.Context, pending Pending, indexID keys.TableID, run []rowcodec.Entry) error {
	for entryLimit, conflictCount := runEntryCount, 0; len(run) > 0; {
		part := run[:min(entryLimit, len(run))]
		err := b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) error {
			return backfillRowsOfEntries(ctx, transaction, pending.findTable(snapshot), indexID, part)
		})
		switch {
		case err == nil:
			run, entryLimit, conflictCount = run[len(part):], min(2*entryLimit, runEntryCount), 0
		case isRepeatable(err) && conflictCount < maxConflictCount:
			entryLimit, conflictCount = max(len(part)/4, 1), conflictCount+1
		default:
			return err
		}
	}
	return nil
}

func backfillRowsOfEntries(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, indexID keys.TableID, entries []rowcodec.Entry,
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
	writer := dml.Writer{Buffer: &dml.Buffer{Transaction: transaction}, Table: relation, Environment: &expr.Environment{}}
	return writer.Backfill(ctx, index, rows)
}
