package archive

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tessel/internal/protocol"
)

// removalConcurrency bounds the files that are being deleted.
const removalConcurrency = 32

// RemoveBefore deletes the full backups before the one at fullTS, and the log up to it, with the files that nothing lists.
// It returns the number of files. The manifests go first, so an interruption leaves no backup that seems complete.
func (a *Archive) RemoveBefore(ctx context.Context, fullTS protocol.Timestamp) (fileCount int, err error) {
	removeFiles := func(directoryName string, isExpired func(name string) bool) error {
		names, err := a.listNames(ctx, directoryName, "")
		if err != nil {
			return err
		}
		listedCount := len(names)
		names = slices.DeleteFunc(names, func(name string) bool { return !isExpired(name) })
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(removalConcurrency)
		for _, name := range names {
			group.Go(func() error { return a.removeFile(groupCtx, directoryName+name) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if fileCount += len(names); len(names) == listedCount && directoryName != getHourDirectory(fullTS) {
			return a.removeFile(ctx, directoryName)
		}
		return nil
	}
	fulls, err := a.listFulls(ctx)
	for i := 0; i < len(fulls) && fulls[i] < fullTS && err == nil; i++ {
		directoryName := fullDirectory + formatTimestamp(fulls[i]) + "/"
		if err = removeFiles(directoryName, func(name string) bool { return name == ManifestName }); err == nil {
			err = removeFiles(directoryName, func(string) bool { return true })
		}
	}
	if err != nil {
		return fileCount, err
	}
	hours, err := a.listNames(ctx, logDirectory, "")
	for i := 0; i < len(hours) && logDirectory+hours[i]+"/" <= getHourDirectory(fullTS) && err == nil; i++ {
		err = removeFiles(logDirectory+hours[i]+"/", func(name string) bool {
			throughTS := max(parseTimestamp(name, piecePrefix), parseTimestamp(name, changesPrefix))
			return throughTS != 0 && throughTS <= fullTS
		})
	}
	return fileCount, err
}

func (a *Archive) removeFile(ctx context.Context, name string) error {
	return convertError(ctx, "delete", name, a.storage.remove(ctx, name))
}
