package backup

import (
	"context"
	"time"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/sql/catalog"
)

// abandonTimeout bounds the attempt to delete the rows of a restore that has failed or was canceled.
const abandonTimeout = 5 * time.Second

// source is a backup whose manifest and catalog are intact, and whose files exist. With a selection, both have only that.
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
	if !j.Selection.IsComplete() {
		if backup.image, err = j.Catalog.SelectTables(ctx, backup.image, j.Selection, j.ReportFinding); err != nil {
			return "", err
		}
		backup.manifest = backup.manifest.SelectSpans(keys.NewSpanSet(backup.image.ListSpans()...))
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
	bounds := part.GetBounds()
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

// Restore adds all that the job selects of the backup to the cluster, or nothing.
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
		if err := j.writeParts(ctx, backup, restoration); err != nil {
			return err
		}
		return restoration.Publish(ctx)
	})
	return "restored " + description, err
}
