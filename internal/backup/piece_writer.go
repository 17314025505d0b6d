package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/backup/archive"
	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// maxSourceRegionCount bounds the spans that a store reads at a time, each page of which passes the read barrier again.
const maxSourceRegionCount = 512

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

// writePiece adds piece, which has no changes yet, to the log.
func (j Job) writePiece(ctx context.Context, destination *archive.Archive, piece archive.Piece) error {
	snapshot, err := j.Catalog.GetCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	w := &pieceWriter{Job: j, destination: destination, piece: piece}
	batches, gaps := j.Router.GroupSpans(snapshot.GetLoggedSpans().Spans(), protocol.ReplicaRead_REPLICA_READ_ANY, 0)
	slices.SortFunc(batches, func(a, b routing.SpanBatch) int { return cmp.Compare(a.Store.ID, b.Store.ID) })
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.exportDirectly(groupCtx, nil, catalog.ListImageSpans()) })
	group.Go(func() error { return w.exportDirectly(groupCtx, j.Location, gaps) })
	for sources := range slices.Chunk(batches, max(len(batches)-1, 0)/j.Router.MaxFanOut+1) {
		group.Go(func() error { return w.exportGroup(groupCtx, sources) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := w.writeRemainder(ctx, 1); err != nil {
		return err
	}
	return destination.WritePiece(ctx, &w.piece)
}

// exportGroup has the first store of batches write the changes of all. What it cannot get is requested from each store itself.
func (w *pieceWriter) exportGroup(ctx context.Context, batches []routing.SpanBatch) error {
	rejected, err := w.exportBatches(ctx, w.Location, batches)
	if clustererror.HasType[*routing.StoreError](err) {
		for _, batch := range batches {
			rejected = append(rejected, batch.Spans...)
		}
	} else if err != nil {
		return err
	}
	return w.exportDirectly(ctx, w.Location, keys.NewSpanSet(rejected...).Spans())
}

func (w *pieceWriter) exportDirectly(ctx context.Context, location *protocol.BackupLocation, spans []keys.Span) error {
	return w.Router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, spans, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		return w.exportBatches(ctx, location, []routing.SpanBatch{batch})
	})
}

// exportBatches sends one request to the first store. A nil location stands for the changes of the catalog.
func (w *pieceWriter) exportBatches(ctx context.Context, location *protocol.BackupLocation, batches []routing.SpanBatch) (rejected []keys.Span, err error) {
	request := &protocol.ExportChangesRequest{Location: location, AfterTs: uint64(w.piece.AfterTS), ThroughTs: uint64(w.piece.ThroughTS)}
	for _, batch := range batches {
		for spans := range slices.Chunk(batch.Spans, maxSourceRegionCount) {
			request.Sources = append(request.Sources, &protocol.ChangeSource{NodeId: uint64(batch.Store.ID), Spans: protocol.NewSpans(spans)})
		}
	}
	response, err := routing.Call(ctx, batches[0].Store, protocol.StoreExportChanges, request)
	if err != nil {
		return nil, w.convertStoreError(batches[0].Store, err)
	} else if response.IsTooOld {
		return nil, &txn.SnapshotTooOldError{Timestamp: w.piece.AfterTS}
	}
	var files []archive.ChangeFile
	for _, message := range response.Files {
		files = append(files, archive.NewChangeFile(message))
	}
	if err := w.visitConcurrently(ctx, len(files), func(ctx context.Context, i int) error { return w.destination.CheckSize(ctx, files[i].File) }); err != nil {
		return nil, sqlerror.From(err).WithHint(sharedLocationHint)
	}
	w.mutex.Lock()
	if w.piece.Files = append(w.piece.Files, files...); location == nil {
		w.piece.Catalog = append(w.piece.Catalog, response.Remainder...)
	} else {
		w.remainder = append(w.remainder, response.Remainder...)
	}
	w.mutex.Unlock()
	return w.Router.AcceptRejection(response.Rejection), w.writeRemainder(ctx, archive.MaxChangeFileBytes)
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
