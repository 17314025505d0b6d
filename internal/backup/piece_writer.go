package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/backup/archive"
	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/txn"
)

const (
	// maxSourceRegionCount bounds the spans that a store reads at a time, each page of which passes the read barrier again.
	maxSourceRegionCount = 512
	// maxInlineCatalogBytes bounds the changes of definitions, roles and counters in a piece's own file, where release 0.5.1 can read them.
	maxInlineCatalogBytes = 4 << 20
)

// exportTarget has the fields of a pieceWriter that get one kind of changes: the stores' files, and what is too small for one.
type exportTarget struct {
	files     *[]archive.ChangeFile
	remainder *archive.ChangeList
}

// pieceWriter has the stores write one piece of the log. At most Router.MaxFanOut stores write, each for a group of stores, and
// the gateway joins what is too small for a file. So the number of files depends on the size of the changes, not of the cluster.
type pieceWriter struct {
	Job
	destination *archive.Archive
	// mutex guards the fields below.
	mutex     sync.Mutex
	piece     archive.Piece
	remainder archive.ChangeList
}

// writePiece adds piece, which has no changes yet, to the log. recordedTS is the end of the log in the cluster's record.
func (j Job) writePiece(ctx context.Context, destination *archive.Archive, piece archive.Piece, recordedTS protocol.Timestamp) error {
	snapshot, err := j.Catalog.GetCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	w := &pieceWriter{Job: j, destination: destination, piece: piece}
	batches, gaps := j.Router.GroupSpans(snapshot.GetLoggedSpans().Spans(), protocol.ReplicaRead_REPLICA_READ_ANY, 0)
	slices.SortFunc(batches, func(a, b routing.SpanBatch) int { return cmp.Compare(a.Store.ID, b.Store.ID) })
	group, groupCtx := errgroup.WithContext(ctx)
	rows := exportTarget{&w.piece.Files, &w.remainder}
	definitions, statistics := exportTarget{&w.piece.CatalogFiles, &w.piece.Catalog}, exportTarget{&w.piece.StatisticsFiles, &w.piece.Catalog}
	group.Go(func() error { return w.exportDirectly(groupCtx, definitions, catalog.ListImageSpans()) })
	group.Go(func() error { return w.exportDirectly(groupCtx, statistics, []keys.Span{catalog.GetStatisticsSpan()}) })
	group.Go(func() error { return w.exportDirectly(groupCtx, rows, gaps) })
	for sources := range slices.Chunk(batches, max(len(batches)-1, 0)/j.Router.MaxFanOut+1) {
		group.Go(func() error { return w.exportGroup(groupCtx, rows, sources) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := w.writeRemainder(ctx, 1); err != nil {
		return err
	}
	if err := w.inlineCatalogFiles(ctx); err != nil {
		return err
	}
	return destination.WritePiece(ctx, &w.piece, recordedTS)
}

// inlineCatalogFiles moves the changes in the piece's CatalogFiles into the piece itself, unless they exceed maxInlineCatalogBytes.
func (w *pieceWriter) inlineCatalogFiles(ctx context.Context) error {
	var sizeBytes int64
	for _, file := range w.piece.CatalogFiles {
		if sizeBytes += file.ContentBytes; sizeBytes > maxInlineCatalogBytes {
			return nil
		}
	}
	for _, file := range w.piece.CatalogFiles {
		changes, err := w.destination.ReadChanges(ctx, &w.piece, file)
		if err != nil {
			return err
		}
		w.piece.Catalog = append(w.piece.Catalog, changes...)
	}
	w.piece.CatalogFiles = nil
	return nil
}

// exportGroup has the first store of batches write the changes of all. What it cannot get or write is requested from each store itself.
func (w *pieceWriter) exportGroup(ctx context.Context, target exportTarget, batches []routing.SpanBatch) error {
	if w.failedStores.isAvoided(batches[0].Store) {
		return w.exportDirectly(ctx, target, joinSpans(batches))
	}
	startTime := time.Now()
	rest, err := w.exportBatches(ctx, withoutWaiting(w.Location), target, batches)
	if err != nil && !w.failedStores.recordAttempt(batches[0].Store, startTime, err) && !clustererror.HasType[*routing.StoreError](err) {
		return err
	}
	return w.exportDirectly(ctx, target, keys.NewSpanSet(rest...).Spans())
}

func (w *pieceWriter) exportDirectly(ctx context.Context, target exportTarget, spans []keys.Span) error {
	export := func(ctx context.Context, location *protocol.BackupLocation, store *routing.Store, spans []keys.Span) ([]keys.Span, error) {
		return w.exportBatches(ctx, location, target, []routing.SpanBatch{{Store: store, Spans: spans}})
	}
	return w.Router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, spans, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		return w.exportWithFallback(ctx, batch.Store, batch.Spans, export)
	})
}

// exportBatches sends one request to the first store. It returns the spans that are left to do, also with an error.
func (w *pieceWriter) exportBatches(ctx context.Context, location *protocol.BackupLocation, target exportTarget, batches []routing.SpanBatch) (rest []keys.Span, err error) {
	request := &protocol.ExportChangesRequest{Location: location, AfterTs: uint64(w.piece.AfterTS), ThroughTs: uint64(w.piece.ThroughTS)}
	for _, batch := range batches {
		for spans := range slices.Chunk(batch.Spans, maxSourceRegionCount) {
			request.Sources = append(request.Sources, &protocol.ChangeSource{NodeId: uint64(batch.Store.ID), Spans: protocol.NewSpans(spans)})
		}
	}
	response, err := routing.Call(ctx, batches[0].Store, protocol.StoreExportChanges, request)
	if err != nil {
		return joinSpans(batches), w.convertStoreError(batches[0].Store, err)
	} else if response.IsTooOld {
		return nil, &txn.SnapshotTooOldError{Timestamp: w.piece.AfterTS}
	}
	var files []archive.ChangeFile
	for _, message := range response.Files {
		files = append(files, archive.NewChangeFile(message))
	}
	if err := w.visitConcurrently(ctx, len(files), func(ctx context.Context, i int) error { return checkExportedFile(ctx, w.destination, files[i].File) }); err != nil {
		return joinSpans(batches), err
	}
	w.mutex.Lock()
	*target.files, *target.remainder = append(*target.files, files...), append(*target.remainder, response.Remainder...)
	w.mutex.Unlock()
	return w.Router.AcceptRejection(response.Rejection), w.writeRemainder(ctx, archive.MaxChangeFileBytes)
}

func joinSpans(batches []routing.SpanBatch) (spans []keys.Span) {
	for _, batch := range batches {
		spans = append(spans, batch.Spans...)
	}
	return keys.NewSpanSet(spans...).Spans()
}

// writeRemainder writes the changes that the stores have left to the gateway, if they have minBytes.
func (w *pieceWriter) writeRemainder(ctx context.Context, minBytes int) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.remainder) < minBytes {
		return nil
	}
	file, err := w.destination.WriteChanges(ctx, w.piece.ThroughTS, w.remainder)
	w.piece.Files, w.remainder = append(w.piece.Files, file), nil
	return err
}
