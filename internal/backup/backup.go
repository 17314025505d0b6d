package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tessel/internal/backup/archive"
	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

const (
	// The gateway works on two files for each store at a time, within these bounds and its memory.
	minFileConcurrency, maxFileConcurrency = 16, 256
	// fileMemoryBytes estimates the memory for one file: its content, its rows, a write buffer and its requests.
	fileMemoryBytes = 32 << 20
	// A small file needs fileMemoryFactor times its content, and at least minFileMemoryBytes.
	fileMemoryFactor, minFileMemoryBytes = 8, 1 << 20

	sharedLocationHint = "Every store and the gateway must reach the same files at the backup's location."
)

// exportLimits has each store write 4 files at a time, each with the rows of up to 512 small regions.
var exportLimits = routing.VisitLimits{Concurrency: 4, RegionCount: 512}

// Job is one operation on a backup. Its methods return a summary.
type Job struct {
	Meta         *metaclient.Client
	Router       *routing.Router
	Transactions *txn.Client
	Catalog      *catalog.Catalog
	// FS has the directory that Location may name.
	FS       vfs.FS
	Location *protocol.BackupLocation
	// ReadTS is the time whose state Create saves, or 0 for the present.
	ReadTS protocol.Timestamp
	// TargetTS is the time that Check and Restore take from a continuous backup, or 0 for its end. For Expire it is the oldest time to keep.
	TargetTS protocol.Timestamp
	// Options is the schedule that Start sets.
	Options catalog.BackupOptions
	// Selection is the part of a backup that Restore adds.
	Selection catalog.Selection
	// MemoryLimit, in bytes, and StoreCount bound the files that the gateway holds at a time.
	MemoryLimit int64
	StoreCount  int
	// ReportProgress is called concurrently, and must not block.
	ReportProgress func(text string)
	// ReportFinding passes on what a restore has left out.
	ReportFinding func(text string)

	// failedStores is set while the job has stores write.
	failedStores *failedStores
}

// Create writes a backup of all relations and roles.
func (j Job) Create(ctx context.Context) (summary string, err error) {
	reader, err := j.beginReader(ctx)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	j.failedStores = &failedStores{}
	return j.writeBackup(ctx, reader, nil)
}

// writeBackup saves what reader sees. loggedSpans is nil, or the keys to save instead of those of the tables and indexes.
func (j Job) writeBackup(ctx context.Context, reader *txn.Transaction, loggedSpans []keys.Span) (summary string, err error) {
	destination, err := archive.Open(j.Location, j.FS)
	if err != nil {
		return "", err
	}
	defer destination.Close()
	if err := destination.Create(ctx); err != nil {
		return "", err
	}
	manifest := &archive.Manifest{Timestamp: reader.ReadTS(), Time: reader.ReadTS().Time().UTC(), Spans: loggedSpans}
	image, err := j.Catalog.ReadImage(ctx, reader)
	if err != nil {
		return "", err
	}
	for _, relation := range image.Relations {
		if err := j.Catalog.CheckTableIntact(relation.Table); err != nil {
			return "", err
		}
	}
	if manifest.IncompleteTableIDs, err = catalog.ReadIncompleteTableIDs(ctx, reader); err != nil {
		return "", err
	}
	encodedImage, err := image.Encode()
	if err != nil {
		return "", err
	}
	if manifest.Catalog, err = destination.WriteCatalog(ctx, encodedImage); err != nil {
		return "", err
	}
	if manifest.Statistics, err = writeStatisticsFiles(ctx, reader, image, destination); err != nil {
		return "", err
	}
	spans := loggedSpans
	if spans == nil {
		spans = image.ListSpans()
	}
	if manifest.Parts, err = j.exportSpans(ctx, destination, reader.ReadTS(), spans); err != nil {
		return "", err
	}
	if err := manifest.CheckCoverage(image.ListSpans()); err != nil {
		return "", err
	}
	description := describeBackup(manifest, image, &changeLog{targetTS: manifest.Timestamp}) + describeIncompleteTables(image, manifest.IncompleteTableIDs)
	return "backed up " + description, destination.WriteManifest(ctx, manifest)
}

// exportSpans has the stores write the rows of spans, and returns the parts in key order.
func (j Job) exportSpans(ctx context.Context, destination *archive.Archive, readTS protocol.Timestamp, spans []keys.Span) ([]archive.Part, error) {
	regions, err := j.Meta.ListRegions(ctx, spans...)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var parts []archive.Part
	var regionCount, rowCount int64
	recordPart := func(covered []keys.Span, file archive.File, response *protocol.ExportResponse) {
		mutex.Lock()
		defer mutex.Unlock()
		parts = append(parts, archive.Part{Spans: covered, RowCount: response.RowCount, RowBytes: response.RowBytes, File: file})
		regionCount, rowCount = regionCount+response.RegionCount, rowCount+response.RowCount
		j.ReportProgress(fmt.Sprintf("backed up %d of about %d regions, %s rows", regionCount, max(regionCount, int64(len(regions))), humanize.Comma(rowCount)))
	}
	export := func(ctx context.Context, location *protocol.BackupLocation, store *routing.Store, spans []keys.Span) (rejected []keys.Span, err error) {
		for pending := keys.NewSpanSet(spans...); !pending.IsEmpty(); {
			request := &protocol.ExportRequest{Location: location, ReadTs: uint64(readTS), Spans: protocol.NewSpans(pending.Spans())}
			response, err := routing.Call(ctx, store, protocol.StoreExport, request)
			if err != nil {
				return append(rejected, pending.Spans()...), j.convertStoreError(store, err)
			} else if response.IsTooOld {
				return nil, &txn.SnapshotTooOldError{Timestamp: readTS}
			}
			file := archive.File{Name: response.FileName, SizeBytes: response.FileBytes, SHA256: response.Sha256}
			if response.RowCount > 0 {
				if err := checkExportedFile(ctx, destination, file); err != nil {
					return append(rejected, pending.Spans()...), err
				}
			}
			covered, newlyRejected := protocol.KeySpans(response.Spans), protocol.KeySpans(response.Rejection.GetSpans())
			if len(covered) > 0 {
				recordPart(covered, file, response)
			}
			j.Router.UpdateRoutes(response.Rejection.GetRoutes())
			rejected = append(rejected, newlyRejected...)
			pending = pending.Subtract(keys.NewSpanSet(slices.Concat(covered, newlyRejected)...))
		}
		return rejected, nil
	}
	err = j.Router.VisitSpans(ctx, spans, exportLimits, func(ctx context.Context, store *routing.Store, spans []keys.Span) ([]keys.Span, error) {
		return j.exportWithFallback(ctx, store, spans, export)
	})
	slices.SortFunc(parts, func(a, b archive.Part) int { return keys.CompareStarts(a.Spans[0], b.Spans[0]) })
	return parts, err
}

// convertStoreError returns an *exportError that names the store for an error of its handler, and any other as it is.
func (j Job) convertStoreError(store *routing.Store, err error) error {
	if !clustererror.HasType[*transport.RemoteError](err) {
		return err
	}
	return &exportError{sqlerror.New(sqlerror.IOError, "%s: %v", j.Meta.FindStore(store.ID).GetName(), err).WithHint(sharedLocationHint)}
}

// checkExportedFile fails with an *exportError if the gateway does not see the file that a store has written.
func checkExportedFile(ctx context.Context, destination *archive.Archive, file archive.File) error {
	err := destination.CheckSize(ctx, file)
	if err == nil || ctx.Err() != nil {
		return err
	}
	converted := sqlerror.From(err).WithHint(sharedLocationHint)
	if converted.Code == sqlerror.DataCorrupted {
		return &exportError{converted}
	}
	return converted
}

func (j Job) checkSizes(ctx context.Context, source *archive.Archive, manifest *archive.Manifest) error {
	for _, file := range manifest.Statistics {
		if err := source.CheckSize(ctx, file); err != nil {
			return err
		}
	}
	return j.visitFiles(ctx, manifest, "found", func(ctx context.Context, part archive.Part) error { return source.CheckSize(ctx, part.File) })
}

// visitFiles calls visit, concurrently, for each part that has a file. verb describes that in the progress.
func (j Job) visitFiles(ctx context.Context, manifest *archive.Manifest, verb string, visit func(context.Context, archive.Part) error) error {
	parts := manifest.ListStoredParts()
	var mutex sync.Mutex
	visitedCount := 0
	estimateMemory := func(index int) int64 {
		if contentBytes := parts[index].RowBytes; contentBytes > 0 {
			return min(max(fileMemoryFactor*contentBytes, minFileMemoryBytes), fileMemoryBytes)
		}
		return fileMemoryBytes
	}
	return j.visitWithinMemory(ctx, len(parts), estimateMemory, func(ctx context.Context, index int) error {
		err := visit(ctx, parts[index])
		mutex.Lock()
		defer mutex.Unlock()
		visitedCount++
		j.ReportProgress(fmt.Sprintf("%s %d of %d files", verb, visitedCount, len(parts)))
		return err
	})
}

// visitConcurrently calls visit for each index below count, for as many at a time as the memory has room for files.
func (j Job) visitConcurrently(ctx context.Context, count int, visit func(ctx context.Context, index int) error) error {
	return j.visitWithinMemory(ctx, count, func(int) int64 { return fileMemoryBytes }, visit)
}

// visitWithinMemory is visitConcurrently for calls that each need estimateMemory bytes. One that exceeds the limit runs alone.
func (j Job) visitWithinMemory(ctx context.Context, count int, estimateMemory func(index int) int64, visit func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	memoryLimit, fileConcurrency := max(j.MemoryLimit, 1), min(max(2*j.StoreCount, minFileConcurrency), maxFileConcurrency)
	memory := semaphore.NewWeighted(memoryLimit)
	group.SetLimit(fileConcurrency)
	// Each sweep takes every stride-th index, so that concurrent parts lie in different regions.
	stride := (count + fileConcurrency - 1) / fileConcurrency
	for first := range stride {
		for index := first; index < count && groupCtx.Err() == nil; index += stride {
			if sizeBytes := min(estimateMemory(index), memoryLimit); memory.Acquire(groupCtx, sizeBytes) == nil {
				group.Go(func() error {
					defer memory.Release(sizeBytes)
					return syncutil.RunRecovering(func() error { return visit(groupCtx, index) })
				})
			}
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func describeBackup(manifest *archive.Manifest, image *catalog.Image, log *changeLog) string {
	var rowCount, rowBytes, fileBytes int64
	for _, part := range manifest.Parts {
		rowCount, rowBytes, fileBytes = rowCount+part.RowCount, rowBytes+part.RowBytes, fileBytes+part.File.SizeBytes
	}
	description := fmt.Sprintf("%d relations as of %s: %s rows and index entries, %s, compressed to %s", len(image.Relations),
		archive.FormatTime(log.targetTS), humanize.Comma(rowCount), humanize.IBytes(uint64(rowBytes)), humanize.IBytes(uint64(fileBytes)))
	if log.targetTS == manifest.Timestamp {
		return description
	}
	var changeCount, logBytes int64
	for _, file := range log.files {
		changeCount, logBytes = changeCount+file.ChangeCount, logBytes+file.SizeBytes
	}
	return fmt.Sprintf("%s, in the full backup of %s, and %s changes in %d files of the log, %s", description,
		archive.FormatTime(manifest.Timestamp), humanize.Comma(changeCount), len(log.files), humanize.IBytes(uint64(logBytes)))
}

func (j Job) beginReader(ctx context.Context) (*txn.Transaction, error) {
	if j.ReadTS == 0 {
		return j.Transactions.Begin(ctx)
	}
	return j.Transactions.BeginInPast(ctx, j.ReadTS)
}
