package ddl

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/clustererror"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/sql/tablescan"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// A backfill reads the table in passes. It cuts the entries of a pass into runs with disjoint
// key ranges, and commits each run separately. A store checks and inserts adjacent keys several
// times faster than scattered ones.
const (
	maxPassBytes = 192 << 20
	// entryOverheadBytes is what an entry is charged beyond its key and value, which bounds the runs of a pass.
	entryOverheadBytes = 128
	runEntryCount      = 16 << 10
	maxRunCount        = maxPassBytes/entryOverheadBytes/runEntryCount + 1
	// samplesPerRun keys for each run are sorted to find the boundaries of the runs.
	samplesPerRun       = 64
	backfillWorkerCount = 16
	// runsPerRegion is the number of runs of the first pass that get one region, so that several regions apply them.
	runsPerRegion = 4
	// maxConflictCount bounds the consecutive conflicts of one run.
	maxConflictCount = 1000
)

var errPassFull = errors.New("the pass has reached its memory limit")

func getRowSpans(relation *catalog.Relation) keys.SpanSet {
	return keys.NewSpanSet(keys.TableSpan(relation.Table.ID))
}

// scanRows passes the rows of spans to consume, in key order. They have only the columns of index, and are reused.
func (b *Builder) scanRows(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, index *expr.IndexEncoder, spans keys.SpanSet,
	consume func(rows [][]types.Datum) error,
) error {
	ordinals := slices.DeleteFunc(relation.Table.ListOrdinals(), func(ordinal int) bool { return !index.ReadsColumn(ordinal) })
	scan := plan.Scan{Table: relation.Table, Columns: ordinals, IsOrdered: true}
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
	writer, index := dml.Writer{Buffer: &dml.Buffer{Transaction: transaction}, Table: relation, Environment: b.Environment}, relation.FindIndex(indexID)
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
	entries, resumeKey, err := b.readEntries(ctx, pending, indexID, span, memory)
	if err != nil {
		return nil, err
	}
	return resumeKey, b.commitRuns(ctx, entries, span, func(ctx context.Context, runIndex int, run []rowcodec.Entry) error {
		err := commitRun(ctx, transactions[runIndex], run)
		if isRepeatable(err) || clustererror.HasType[*txn.DuplicateKeyError](err) {
			return b.repeatRun(ctx, pending, indexID, run)
		}
		return err
	})
}

// commitRuns cuts the entries of the pass that begins at span into runs, and calls commit for them concurrently.
func (b *Builder) commitRuns(
	ctx context.Context, entries []rowcodec.Entry, span keys.Span, commit func(ctx context.Context, runIndex int, run []rowcodec.Entry) error,
) error {
	runs, boundaries := cutRuns(entries)
	if len(span.Start) == keys.TablePrefixLength {
		b.splitIndex(ctx, boundaries)
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(backfillWorkerCount)
	for offset := range runsPerRegion {
		for i := offset; i < len(runs); i += runsPerRegion {
			workers.Go(func() (err error) {
				defer syncutil.RecoverError(&err)
				return commit(ctx, i, runs[i])
			})
		}
	}
	return workers.Wait()
}

// readEntries is collectEntries in a new snapshot.
func (b *Builder) readEntries(
	ctx context.Context, pending Pending, indexID keys.TableID, span keys.Span, memory *admission.BoundedAccount,
) (entries []rowcodec.Entry, resumeKey keys.Key, err error) {
	err = b.runTransaction(ctx, pending, func(transaction *txn.Transaction, snapshot *catalog.Snapshot) (err error) {
		entries, resumeKey, err = b.collectEntries(ctx, transaction, pending.findTable(snapshot), indexID, keys.NewSpanSet(span), memory)
		return err
	})
	return entries, resumeKey, err
}

// collectEntries returns the entries of the first rows of spans, and the key at which the rest starts.
func (b *Builder) collectEntries(
	ctx context.Context, transaction *txn.Transaction, relation *catalog.Relation, indexID keys.TableID, spans keys.SpanSet, memory *admission.BoundedAccount,
) (entries []rowcodec.Entry, resumeKey keys.Key, err error) {
	index, resumeKey, sizeBytes := relation.FindIndex(indexID), keys.Max, 0
	err = b.scanRows(ctx, transaction, relation, index, spans, func(rows [][]types.Datum) error {
		for _, row := range rows {
			entry, err := index.ComputeEntry(b.Environment, row)
			if err != nil {
				return err
			} else if entry.Key == nil {
				continue
			}
			entries = append(entries, entry)
			sizeBytes += len(entry.Key) + len(entry.Value) + entryOverheadBytes
			if err := memory.Resize(ctx, int64(sizeBytes)); err != nil && (ctx.Err() != nil || sizeBytes < admission.MaxUnadmittedSize) {
				return err
			} else if err != nil || int64(sizeBytes) > memory.GetLimit() {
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
	b.Catalog.TrySplitAt(ctx, slices.CompactFunc(splitKeys, bytes.Equal))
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
			return b.backfillRowsOfEntries(ctx, transaction, pending.findTable(snapshot), indexID, part)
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

func (b *Builder) backfillRowsOfEntries(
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
	writer := dml.Writer{Buffer: &dml.Buffer{Transaction: transaction}, Table: relation, Environment: b.Environment}
	return writer.Backfill(ctx, index, rows)
}
