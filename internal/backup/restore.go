package backup

import (
	"bytes"
	"context"
	"slices"
	"time"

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
	// transactionBytes is the size of the write buffer from which a restore commits.
	transactionBytes = 4 << 20
	// maxConcurrentRowBytes bounds the sum of the largest rows of the files that a restore writes at a time. A store
	// admits the first row of a transaction whatever its memory, and holds about ten copies of it.
	maxConcurrentRowBytes = 8 << 20
	// maxWriteAttemptCount bounds the attempts of one transaction.
	maxWriteAttemptCount = 5
	// abandonTimeout bounds the attempt to delete the rows of a restore that has failed or was canceled.
	abandonTimeout = 5 * time.Second
)

// source is a backup whose manifest and catalog are intact, and whose files exist.
type source struct {
	*archive.Archive
	manifest *archive.Manifest
	image    *catalog.Image
}

// readBackup calls read with the backup at the job's location, and returns its description.
func (j Job) readBackup(ctx context.Context, read func(source) error) (description string, err error) {
	var backup source
	if backup.Archive, err = archive.Open(j.Location, j.FS); err != nil {
		return "", err
	}
	defer backup.Close()
	if backup.manifest, err = backup.ReadManifest(ctx); err != nil {
		return "", err
	}
	encodedImage, err := backup.ReadFile(ctx, backup.manifest.Catalog)
	if err != nil {
		return "", err
	}
	if backup.image, err = catalog.DecodeImage(encodedImage); err != nil {
		return "", archive.NewDamageError("%v", err)
	}
	if err := backup.manifest.CheckCoverage(backup.image.ListSpans()); err != nil {
		return "", err
	}
	if err := j.checkSizes(ctx, backup.Archive, backup.manifest); err != nil {
		return "", err
	}
	return describeBackup(backup.manifest, backup.image), read(backup)
}

// readRows returns the rows of a part that has a file, if they are what the manifest describes.
func (s source) readRows(ctx context.Context, part archive.Part) (mvcc.MutationList, error) {
	content, err := s.ReadFile(ctx, part.File)
	if err != nil {
		return mvcc.MutationList{}, err
	}
	rows, err := mvcc.ParseMutationList(content)
	bounds := keys.Span{Start: part.Spans[0].Start, End: part.Spans[len(part.Spans)-1].End}
	if err != nil || int64(rows.Len()) != part.RowCount || !bounds.ContainsKey(rows.Get(0).Key) || !bounds.ContainsKey(rows.Get(rows.Len()-1).Key) {
		return mvcc.MutationList{}, archive.NewDamageError("%s does not have the rows that the manifest lists", part.File.Name)
	}
	return rows, nil
}

// Check reads the whole backup, and fails if Restore would find it damaged.
func (j Job) Check(ctx context.Context) (summary string, err error) {
	description, err := j.readBackup(ctx, func(backup source) error {
		return j.visitFiles(ctx, backup.manifest, "checked", func(ctx context.Context, part archive.Part) error {
			_, err := backup.readRows(ctx, part)
			return err
		})
	})
	return "the backup is intact, with " + description, err
}

// Restore adds all relations and roles of the backup to the cluster, or none.
func (j Job) Restore(ctx context.Context) (summary string, err error) {
	description, err := j.readBackup(ctx, func(backup source) error {
		restoration, err := j.Catalog.BeginRestoration(ctx, backup.image)
		if err != nil {
			return err
		}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
			defer cancel()
			restoration.Close(ctx)
		}()
		if err := j.createRegions(ctx, backup, restoration); err != nil {
			return err
		}
		rowMemory := semaphore.NewWeighted(maxConcurrentRowBytes)
		if err := j.visitFiles(ctx, backup.manifest, "restored", func(ctx context.Context, part archive.Part) error {
			rows, err := backup.readRows(ctx, part)
			if err != nil {
				return err
			}
			return runWithRowMemory(ctx, rowMemory, rows, func() error { return j.writeRowsWithRetries(ctx, rows, restoration) })
		}); err != nil {
			return err
		}
		return restoration.Publish(ctx)
	})
	return "restored " + description, err
}

// runWithRowMemory calls write while it holds the size of the largest of rows in rowMemory, whose size is maxConcurrentRowBytes.
func runWithRowMemory(ctx context.Context, rowMemory *semaphore.Weighted, rows mvcc.MutationList, write func() error) error {
	var sizeBytes int64
	for i := range rows.Len() {
		sizeBytes = max(sizeBytes, min(int64(len(rows.Get(i).Value)), maxConcurrentRowBytes))
	}
	if err := rowMemory.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer rowMemory.Release(sizeBytes)
	return write()
}

// createRegions splits and spreads the key spans while they are empty. That affects only speed, so it ignores refusals.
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
	err := j.Meta.SplitAt(ctx, splitKeys...)
	if err == nil {
		err = j.Meta.Scatter(ctx, keys.Span{Start: splitKeys[0], End: keys.Next(splitKeys[len(splitKeys)-1])})
	}
	if clustererror.HasType[*metaclient.ChangeError](err) {
		return nil
	}
	return err
}

// writeRowsWithRetries may repeat even a transaction that has committed, because nothing else writes these keys.
func (j Job) writeRowsWithRetries(ctx context.Context, rows mvcc.MutationList, restoration *catalog.Restoration) error {
	for start, attempt := 0, 1; start < rows.Len(); attempt++ {
		end, err := j.writeRows(ctx, rows, start, restoration)
		isTransient := clustererror.HasType[*txn.ConflictError](err) || clustererror.HasType[*txn.UnknownOutcomeError](err) ||
			clustererror.HasType[*routing.UnavailableError](err)
		if err == nil {
			start, attempt = end, 0
		} else if !isTransient || attempt == maxWriteAttemptCount || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// writeRows commits the rows from the index start until they reach transactionBytes, and returns the index of the next.
func (j Job) writeRows(ctx context.Context, rows mvcc.MutationList, start int, restoration *catalog.Restoration) (end int, err error) {
	transaction, err := j.Transactions.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer transaction.Close()
	transaction.AllowLargeRows()
	for end = start; end < rows.Len() && transaction.GetWriteBytes() < transactionBytes; end++ {
		row := rows.Get(end)
		if err := restoration.TranslateRow(row.Key, row.Value, transaction.Put); err != nil {
			return 0, err
		}
	}
	_, err = transaction.Commit(ctx, nil)
	return end, err
}
