package backup

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"tessel/internal/backup/archive"
	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

const (
	// initialRegionBytes is the size of the rows between two split keys of a restore.
	initialRegionBytes = 32 << 20
	// transactionBytes is the size of the rows from which a restore commits. It exceeds that of most files of a backup.
	transactionBytes = 8 << 20
	// minStagedBytes is the size of rows from which a staging pays for its round trips, which are about three times as many.
	minStagedBytes = 256 << 10
	// maxConcurrentRowBytes bounds the sum of the largest rows of the files that a restore writes at a time. A store
	// admits the first row of a transaction whatever its memory, and holds about ten copies of it.
	maxConcurrentRowBytes = 8 << 20
	// maxWriteAttemptCount bounds the attempts of one transaction.
	maxWriteAttemptCount = 5
)

// writeParts writes the rows of the backup's parts under the keys of restoration.
func (j Job) writeParts(ctx context.Context, backup source, restoration *catalog.Restoration) error {
	if err := j.createRegions(ctx, backup, restoration); err != nil {
		return err
	}
	rowMemory := semaphore.NewWeighted(maxConcurrentRowBytes)
	return j.visitFiles(ctx, backup.manifest, "restored", func(ctx context.Context, part archive.Part) error {
		rows, err := backup.readRows(ctx, part)
		if err != nil {
			return err
		}
		return runWithRowMemory(ctx, rowMemory, rows.Len(), func(i int) []byte { return rows.Get(i).Value }, func() error { return j.writeRows(ctx, rows, restoration) })
	})
}

// runWithRowMemory calls write while it holds the size of the largest of some rows in rowMemory, whose size is maxConcurrentRowBytes.
func runWithRowMemory(ctx context.Context, rowMemory *semaphore.Weighted, rowCount int, getRow func(index int) []byte, write func() error) error {
	var sizeBytes int64
	for i := range rowCount {
		sizeBytes = max(sizeBytes, min(int64(len(getRow(i))), maxConcurrentRowBytes))
	}
	if err := rowMemory.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer rowMemory.Release(sizeBytes)
	return write()
}

// createRegions splits and spreads the key spans while they are empty.
func (j Job) createRegions(ctx context.Context, backup source, restoration *catalog.Restoration) error {
	splitKeys := backup.manifest.ListSplitKeys(initialRegionBytes)
	for _, span := range backup.image.ListSpans() {
		splitKeys = append(splitKeys, span.Start)
	}
	if len(splitKeys) == 0 {
		return nil
	}
	for i, key := range splitKeys {
		splitKeys[i] = restoration.AppendNewKey(nil, key)
	}
	slices.SortFunc(splitKeys, bytes.Compare)
	splitKeys = slices.CompactFunc(splitKeys, bytes.Equal)
	j.ReportProgress("creating regions")
	return j.splitAndScatter(ctx, splitKeys)
}

// splitAndScatter spreads the regions from the first to the last of the sorted splitKeys. That affects only speed, so it ignores refusals.
func (j Job) splitAndScatter(ctx context.Context, splitKeys []keys.Key) error {
	err := j.Meta.SplitAt(ctx, splitKeys...)
	if err == nil {
		err = j.Meta.Scatter(ctx, keys.Span{Start: splitKeys[0], End: keys.Next(splitKeys[len(splitKeys)-1])})
	}
	if clustererror.HasType[*metaclient.ChangeError](err) {
		return nil
	}
	return err
}

// writeRows commits rows in sets of about transactionBytes, which the stores ingest as files.
func (j Job) writeRows(ctx context.Context, rows mvcc.MutationList, restoration *catalog.Restoration) error {
	var translated txn.RowSet
	for i := range rows.Len() {
		row := rows.Get(i)
		if err := restoration.TranslateRow(row.Key, row.Value, translated.Add); err != nil {
			return err
		} else if translated.GetSizeBytes() < transactionBytes && i < rows.Len()-1 {
			continue
		}
		// Even a transaction that has committed may be repeated, because nothing else writes these keys.
		for attempt := 1; ; attempt++ {
			err := j.commitRowSet(ctx, &translated)
			isTransient := clustererror.HasType[*txn.ConflictError](err) || clustererror.HasType[*txn.UnknownOutcomeError](err) ||
				clustererror.HasType[*routing.UnavailableError](err)
			if err == nil {
				break
			} else if !isTransient || attempt == maxWriteAttemptCount || ctx.Err() != nil {
				return err
			}
		}
		translated.Reset()
	}
	return nil
}

// commitRowSet writes a small set by an ordinary transaction, and likewise the rows that an earlier attempt has left in the way.
func (j Job) commitRowSet(ctx context.Context, rows *txn.RowSet) error {
	var remaining []txn.Row
	if rows.GetSizeBytes() < minStagedBytes {
		remaining = rows.ListRows()
	} else {
		reader, err := j.Transactions.Begin(ctx)
		if err != nil {
			return err
		}
		defer reader.Close()
		if remaining, err = j.Transactions.InsertRowSet(ctx, rows, reader.ReadTS()); err != nil {
			return err
		}
	}
	if len(remaining) == 0 {
		return nil
	}
	return j.Transactions.RunTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		transaction.AllowLargeRows()
		for i := 0; i < len(remaining) && err == nil; i++ {
			err = transaction.Put(remaining[i].Key, remaining[i].Value)
		}
		return err
	})
}
