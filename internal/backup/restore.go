package backup

import (
	"context"
	"fmt"
	"time"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// abandonTimeout bounds the attempt to delete the rows of a restore that has failed or was canceled.
const abandonTimeout = 5 * time.Second

// source is a full backup whose manifest and catalog are intact.
type source struct {
	*archive.Archive
	manifest *archive.Manifest
	image    *catalog.Image
}

// openFull returns the full backup at location, which the caller must close.
func (j Job) openFull(ctx context.Context, location *protocol.BackupLocation) (full source, err error) {
	if full.Archive, err = archive.Open(location, j.FS); err != nil {
		return source{}, err
	}
	if err := full.readCatalog(ctx); err != nil {
		full.Close()
		return source{}, err
	}
	return full, nil
}

func (s *source) readCatalog(ctx context.Context) (err error) {
	if s.manifest, err = s.ReadManifest(ctx); err != nil {
		return err
	}
	encodedImage, err := s.ReadFile(ctx, s.manifest.Catalog)
	if err != nil {
		return err
	}
	if s.image, err = catalog.DecodeImage(encodedImage); err != nil {
		return archive.NewDamageError("%v", err)
	}
	return s.manifest.CheckCoverage(s.image.ListSpans())
}

// readBackup calls read with what the job selects of the backup at its location, and returns the description of that.
// The files of the full backup and of the log exist, and the image is that of the target time.
func (j Job) readBackup(ctx context.Context, read func(source, *changeLog) error) (description string, err error) {
	location, err := archive.Open(j.Location, j.FS)
	if err != nil {
		return "", err
	}
	defer location.Close()
	full, log, err := j.openChain(ctx, location)
	if err != nil {
		return "", err
	}
	defer full.Close()
	if log.targetTS != full.manifest.Timestamp {
		if err := full.image.ApplyChanges(log.catalogValues); err != nil {
			return "", archive.NewDamageError("%v", err)
		} else if err := full.manifest.CheckCoverage(full.image.ListSpans()); err != nil {
			return "", err
		}
	}
	incompleteIDs, err := catalog.AdvanceIncompleteTableIDs(full.manifest.IncompleteTableIDs, log.catalogValues)
	if err != nil {
		return "", archive.NewDamageError("%v", err)
	}
	incompleteIDs = appendPartitionIDs(incompleteIDs, full.image) // A selection may take them without their parent.
	if !j.Selection.IsComplete() {
		if full.image, err = j.Catalog.SelectTables(ctx, full.image, j.Selection, j.ReportFinding); err != nil {
			return "", err
		}
	}
	spans := keys.NewSpanSet(full.image.ListSpans()...)
	full.manifest = full.manifest.SelectSpans(spans)
	full.manifest.IncompleteTableIDs = selectIncompleteTables(full.image, incompleteIDs)
	log.selectSpans(spans)
	if err := j.checkSizes(ctx, full.Archive, full.manifest); err != nil {
		return "", err
	}
	if err := j.visitConcurrently(ctx, len(log.files), func(ctx context.Context, i int) error { return log.CheckSize(ctx, log.files[i].File) }); err != nil {
		return "", err
	}
	return describeBackup(full.manifest, full.image, log) + describeIncompleteTables(full.image, full.manifest.IncompleteTableIDs), read(full, log)
}

// openChain returns the full backup and the log that lead to the job's target time.
func (j Job) openChain(ctx context.Context, location *archive.Archive) (full source, log *changeLog, err error) {
	targetTS, err := j.findTarget(ctx, location)
	if err != nil {
		return source{}, nil, err
	} else if targetTS == 0 {
		if full, err = j.openFull(ctx, j.Location); err != nil {
			return source{}, nil, err
		} else if j.TargetTS != 0 && !j.TargetTS.Time().Equal(full.manifest.Timestamp.Time()) {
			full.Close()
			return source{}, nil, sqlerror.New(sqlerror.InvalidParameterValue, "the backup does not cover %s: it is a single full backup of %s",
				archive.FormatTime(j.TargetTS), archive.FormatTime(full.manifest.Timestamp))
		}
		return full, &changeLog{targetTS: full.manifest.Timestamp}, nil
	}
	chain, err := location.FindChain(ctx, targetTS)
	if err == nil {
		log, err = j.readLog(ctx, location, chain, targetTS)
	}
	if err == nil {
		full, err = j.openFull(ctx, archive.GetFullLocation(j.Location, chain.FullTS))
	}
	if err == nil && full.manifest.Timestamp != chain.FullTS {
		full.Close()
		err = archive.NewDamageError("the full backup of %s has the manifest of another", archive.FormatTime(chain.FullTS))
	}
	return full, log, err
}

// readRows returns the rows of a part that has a file, if they are what the manifest describes.
func (s source) readRows(ctx context.Context, part archive.Part) (mvcc.MutationList, error) {
	content, err := s.ReadFile(ctx, part.File)
	if err != nil {
		return mvcc.MutationList{}, err
	}
	rows, err := mvcc.ParseMutationList(content)
	bounds := part.GetBounds()
	if err != nil || int64(rows.Len()) != part.RowCount || !bounds.ContainsKey(rows.Get(0).Key) || !bounds.ContainsKey(rows.Get(rows.Len()-1).Key) {
		return mvcc.MutationList{}, archive.NewDamageError("%s does not have the rows that the manifest lists", part.File.Name)
	}
	return rows, nil
}

// Check reads all that Restore would, and fails if that would find it damaged.
func (j Job) Check(ctx context.Context) (summary string, err error) {
	description, err := j.readBackup(ctx, func(backup source, log *changeLog) error {
		if err := j.visitFiles(ctx, backup.manifest, "checked", func(ctx context.Context, part archive.Part) error {
			_, err := backup.readRows(ctx, part)
			return err
		}); err != nil {
			return err
		}
		if err := visitStatistics(ctx, backup, log, func(txn.Row) error { return nil }); err != nil {
			return err
		}
		j.ReportProgress(fmt.Sprintf("checking %d files of the log", len(log.files)))
		return j.visitConcurrently(ctx, len(log.files), func(ctx context.Context, i int) error {
			_, err := log.ReadChanges(ctx, log.files[i].piece, log.files[i].ChangeFile)
			return err
		})
	})
	return "the backup is intact, with " + description, err
}

// Restore adds all that the job selects of the backup to the cluster, or nothing.
func (j Job) Restore(ctx context.Context) (summary string, err error) {
	description, err := j.readBackup(ctx, func(backup source, log *changeLog) error {
		restoration, err := j.Catalog.BeginRestoration(ctx, backup.image, len(log.files) > 0)
		if err != nil {
			return err
		}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
			defer cancel()
			restoration.Close(ctx)
		}()
		if err := j.writeParts(ctx, backup, restoration); err != nil {
			return err
		}
		if err := j.replayLog(ctx, log, restoration); err != nil {
			return err
		}
		if err := j.restoreStatistics(ctx, backup, log, restoration); err != nil {
			return err
		}
		return restoration.Publish(ctx, backup.manifest.IncompleteTableIDs, j.ReportFinding)
	})
	return "restored " + description, err
}
