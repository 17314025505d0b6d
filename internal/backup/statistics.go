package backup

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/backup/archive"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

// writeStatisticsFiles saves the statistics that reader sees for the tables of image, one file at a time.
func writeStatisticsFiles(ctx context.Context, reader *txn.Transaction, image *catalog.Image, destination *archive.Archive) (files []archive.File, err error) {
	var pending archive.ChangeList
	flush := func(minBytes int) error {
		if len(pending) < minBytes {
			return nil
		}
		file, err := destination.WriteStatistics(ctx, pending)
		files, pending = append(files, file), pending[:0]
		return err
	}
	err = catalog.ReadStatistics(ctx, reader, image, func(row txn.Row) error {
		pending = pending.Append(archive.Change{Key: row.Key, CommitTS: reader.ReadTS(), Value: row.Value})
		return flush(archive.MaxChangeFileBytes)
	})
	if err == nil {
		err = flush(1)
	}
	return files, err
}

// visitStatistics calls visit with the statistics of each table at the target time of log, one file at a time.
func visitStatistics(ctx context.Context, full source, log *changeLog, visit func(txn.Row) error) error {
	visitUnchanged := func(row txn.Row) error {
		if _, isChanged := log.statisticsVersions[string(row.Key)]; isChanged {
			return nil
		}
		return visit(row)
	}
	if err := full.image.VisitInlineStatistics(visitUnchanged); err != nil {
		return err
	}
	for _, file := range full.manifest.Statistics {
		content, err := full.ReadFile(ctx, file)
		if err != nil {
			return err
		}
		for change := range archive.ChangeList(content).All() {
			if err := visitUnchanged(txn.Row{Key: change.Key, Value: change.Value}); err != nil {
				return err
			}
		}
	}
	pieceIndexes := map[int]bool{}
	for _, version := range log.statisticsVersions {
		pieceIndexes[version.pieceIndex] = true
	}
	for _, index := range slices.Sorted(maps.Keys(pieceIndexes)) {
		_, err := log.ReadCatalogChanges(ctx, log.intervals[index], func(change archive.Change) error {
			if change.Value == nil || log.statisticsVersions[string(change.Key)].commitTS != change.CommitTS {
				return nil
			}
			return visit(txn.Row{Key: change.Key, Value: change.Value})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreStatistics writes them in small transactions. They change no result, so it leaves out those that the cluster refuses.
func (j Job) restoreStatistics(ctx context.Context, full source, log *changeLog, restoration *catalog.Restoration) error {
	j.ReportProgress("restoring statistics")
	var pending []txn.Row
	var writeErr error
	pendingBytes := 0
	flush := func(minBytes int) error {
		if pendingBytes < minBytes {
			return nil
		} else if writeErr == nil {
			writeErr = restoration.WriteStatistics(ctx, pending)
		}
		pending, pendingBytes = nil, 0
		return ctx.Err()
	}
	err := visitStatistics(ctx, full, log, func(row txn.Row) error {
		if restoration.HasStatisticsKey(row.Key) {
			// A copy does not keep the rest of the file in memory.
			pending, pendingBytes = append(pending, txn.Row{Key: slices.Clone(row.Key), Value: slices.Clone(row.Value)}), pendingBytes+len(row.Value)
		}
		return flush(archive.MaxChangeFileBytes)
	})
	if err == nil {
		err = flush(1)
	}
	if err == nil && writeErr != nil {
		j.ReportFinding("leaving out some statistics, which ANALYZE computes again: " + writeErr.Error())
	}
	return err
}
