package export

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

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
	// maxPageBytes is the size of the changes that one read of the local store returns.
	maxPageBytes = 2 << 20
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
	for pending := keys.NewSpanSet(protocol.KeySpans(source.Spans)...); !pending.IsEmpty(); {
		changes, result, err := e.readPage(ctx, protocol.NodeID(source.NodeId), pending.Spans())
		if _, isStoreError := errors.AsType[*routing.StoreError](err); isStoreError {
			changes, result = nil, capture.Result{Rejection: &protocol.ReadRejection{Spans: protocol.NewSpans(pending.Spans())}}
		} else if err != nil {
			return err
		}
		if err := e.addChanges(ctx, changes, archive.MaxChangeFileBytes); err != nil {
			return err
		}
		e.mutex.Lock()
		e.response.Rejection.Spans = append(e.response.Rejection.Spans, result.Rejection.GetSpans()...)
		e.response.Rejection.Routes = append(e.response.Rejection.Routes, result.Rejection.GetRoutes()...)
		e.mutex.Unlock()
		pending = pending.Subtract(keys.NewSpanSet(slices.Concat(result.Covered, protocol.KeySpans(result.Rejection.GetSpans()))...))
	}
	return nil
}

// readPage returns the first changes of spans on the store with nodeID.
func (e *changeExport) readPage(ctx context.Context, nodeID protocol.NodeID, spans []keys.Span) (changes archive.ChangeList, _ capture.Result, _ error) {
	appendChange := func(change mvcc.Change) {
		stored := archive.Change{Key: change.Key, CommitTS: change.CommitTS, IsNewKey: change.Kind == mvcc.ChangeInsert}
		if change.Kind != mvcc.ChangeDelete {
			if stored.Value = change.Row; stored.Value == nil {
				stored.Value = []byte{}
			}
		}
		changes = changes.Append(stored)
	}
	afterTS, throughTS := protocol.Timestamp(e.request.AfterTs), protocol.Timestamp(e.request.ThroughTs)
	if nodeID == e.NodeID {
		result, err := capture.Read(ctx, e.Store, capture.Request{Spans: spans, AfterTS: afterTS, ThroughTS: throughTS, MaxBytes: maxPageBytes}, appendChange)
		return changes, result, err
	}
	request := &protocol.ChangesRequest{Spans: protocol.NewSpans(spans), AfterTs: uint64(afterTS), ThroughTs: uint64(throughTS)}
	response, err := routing.Call(ctx, e.Router.GetStore(nodeID), protocol.StoreReadChanges, request)
	if response.GetIsTooOld() {
		err = &txn.SnapshotTooOldError{Timestamp: afterTS}
	}
	for encoded := response.GetChanges(); len(encoded) > 0 && err == nil; {
		var change mvcc.Change
		change, encoded, err = mvcc.CutChange(encoded)
		appendChange(change)
	}
	return changes, capture.Result{Covered: protocol.KeySpans(response.GetCovered()), Rejection: response.GetRejection()}, err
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
