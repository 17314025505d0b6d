package export

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/store/capture"
	"tessel/internal/txn"
)

const (
	// sourceConcurrency bounds the sources of one request that are read at a time.
	sourceConcurrency = 8
	// pageCopyCount covers the response, its archive.ChangeList and the file that it completes.
	pageCopyCount = 6
)

// changeExport is the state of one protocol.StoreExportChanges.
type changeExport struct {
	Config
	request *protocol.ExportChangesRequest
	// destination is nil if the request has no location.
	destination *archive.Archive
	// mutex guards response, whose Remainder has the changes that are in no file yet.
	mutex    sync.Mutex
	response *protocol.ExportChangesResponse
}

// exportChanges rejects the keys of a source that fails, so the gateway alone retries.
func (c Config) exportChanges(ctx context.Context, request *protocol.ExportChangesRequest) (_ *protocol.ExportChangesResponse, err error) {
	e := &changeExport{Config: c, request: request, response: &protocol.ExportChangesResponse{Rejection: &protocol.ReadRejection{}}}
	if request.Location != nil {
		if e.destination, err = archive.Open(request.Location, c.FS); err != nil {
			return nil, err
		}
		defer e.destination.Close()
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(sourceConcurrency)
	for _, source := range request.Sources {
		group.Go(func() error { return e.exportSource(groupCtx, source) })
	}
	if err = group.Wait(); err == nil {
		err = e.addChanges(ctx, nil, archive.MinChangeFileBytes)
	} else if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
		return &protocol.ExportChangesResponse{IsTooOld: true}, nil
	}
	return e.response, err
}

func (e *changeExport) exportSource(ctx context.Context, source *protocol.ChangeSource) error {
	reader := sourceReader{changeExport: e, nodeID: protocol.NodeID(source.NodeId), memory: admission.MemoryAccount{Pool: e.Memory}}
	defer reader.memory.Clear()
	for pending := keys.NewSpanSet(protocol.KeySpans(source.Spans)...); !pending.IsEmpty(); {
		next, err := reader.readPage(ctx, pending.Spans(), e.request.AfterTs)
		if err == nil {
			err = e.addChanges(ctx, next.changes[:next.cutOffset], archive.MaxChangeFileBytes)
		}
		if err == nil && len(next.CutKey) > 0 {
			err = reader.exportCutKey(ctx, next)
		}
		if err != nil {
			return err
		}
		pending = pending.Subtract(keys.NewSpanSet(protocol.KeySpans(slices.Concat(next.Covered, next.Rejection.GetSpans()))...))
	}
	return nil
}

// sourceReader reads the pages of one store.
type sourceReader struct {
	*changeExport
	nodeID protocol.NodeID
	memory admission.MemoryAccount
}

// page is a response with its changes in the format of the archive. Those from cutOffset on are of CutKey.
type page struct {
	*protocol.ChangesResponse
	changes   archive.ChangeList
	cutOffset int
}

// exportCutKey continues the last key of first. A restore applies files in their order, and must see no change twice. So the
// response gets the key's files together once all are written, and none of them if the source rejects the key meanwhile.
func (r *sourceReader) exportCutKey(ctx context.Context, first page) error {
	var files []*protocol.ChangeFile
	changes := first.changes[first.cutOffset:]
	for last := first; len(last.CutKey) > 0; {
		var err error
		if last, err = r.readPage(ctx, []keys.Span{keys.PointSpan(first.CutKey)}, last.CutTs); err != nil || len(last.Covered) == 0 {
			return err
		}
		changes = append(changes, last.changes...)
		if r.destination != nil && (len(changes) >= protocol.MaxChangePageBytes || len(last.CutKey) == 0 && len(changes) > 0) {
			file, err := r.destination.WriteChanges(ctx, protocol.Timestamp(r.request.ThroughTs), changes)
			if err != nil {
				return err
			}
			files, changes = append(files, file.ToMessage()), nil
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.response.Files, r.response.Remainder = append(r.response.Files, files...), append(r.response.Remainder, changes...)
	return nil
}

// readPage returns the first changes of spans above afterTS, and adds the keys that the store rejects to the response.
func (r *sourceReader) readPage(ctx context.Context, spans []keys.Span, afterTS uint64) (result page, err error) {
	request := &protocol.ChangesRequest{
		Spans: protocol.NewSpans(spans), AfterTs: afterTS, ThroughTs: r.request.ThroughTs, MaxBytes: int64(r.memory.ReservePage(protocol.MaxChangePageBytes, pageCopyCount)),
	}
	if r.nodeID == r.NodeID {
		result.ChangesResponse, _, err = capture.Read(ctx, r.Store, request)
	} else {
		result.ChangesResponse, err = routing.Call(ctx, r.Router.GetStore(r.nodeID), protocol.StoreReadChanges, request)
	}
	if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
		result.ChangesResponse = &protocol.ChangesResponse{Rejection: &protocol.ReadRejection{Spans: request.Spans}}
	} else if err != nil {
		return page{}, err
	} else if result.IsTooOld {
		return page{}, &txn.SnapshotTooOldError{Timestamp: protocol.Timestamp(afterTS)}
	}
	r.mutex.Lock()
	r.response.Rejection.Spans = append(r.response.Rejection.Spans, result.Rejection.GetSpans()...)
	r.response.Rejection.Routes = append(r.response.Rejection.Routes, result.Rejection.GetRoutes()...)
	r.mutex.Unlock()
	err = mvcc.VisitChanges(result.Changes, func(change mvcc.Change) error {
		stored := archive.Change{Key: change.Key, CommitTS: change.CommitTS, IsNewKey: change.Kind == mvcc.ChangeInsert}
		if change.Kind != mvcc.ChangeDelete {
			if stored.Value = change.Row; stored.Value == nil {
				stored.Value = []byte{}
			}
		}
		if result.changes = result.changes.Append(stored); !bytes.Equal(change.Key, result.CutKey) {
			result.cutOffset = len(result.changes)
		}
		return nil
	})
	return result, err
}

// addChanges adds changes to the remainder, and writes that into a file if it then has fileBytes.
func (e *changeExport) addChanges(ctx context.Context, changes archive.ChangeList, fileBytes int) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	pending := append(e.response.Remainder, changes...)
	if e.response.Remainder = pending; len(pending) < fileBytes || e.destination == nil {
		return nil
	}
	e.response.Remainder = nil
	e.mutex.Unlock()
	file, err := e.destination.WriteChanges(ctx, protocol.Timestamp(e.request.ThroughTs), pending)
	e.mutex.Lock()
	e.response.Files = append(e.response.Files, file.ToMessage())
	return err
}
