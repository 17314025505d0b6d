package changefeed

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
)

const (
	// maxRequestCount bounds the responses that a stream holds at a time.
	maxRequestCount = 32
	// pageCopyCount covers a response, its messages and their sorted run.
	pageCopyCount = 6
)

// changeReader reads changes from the stores, in pages that it charges to pool.
type changeReader struct {
	router *routing.Router
	pool   *admission.MemoryPool
}

// read passes the encoded changes of spans in (afterTS, throughTS] to accept, each once, in concurrent calls.
// With an afterTS of 0, they are the rows at throughTS.
func (r changeReader) read(ctx context.Context, spans []keys.Span, afterTS, throughTS protocol.Timestamp, accept func([]byte) error) error {
	type remainder struct {
		spans   []keys.Span
		afterTS protocol.Timestamp
	}
	permits := syncutil.NewSemaphore(maxRequestCount)
	var mutex sync.Mutex
	for remainders := []remainder{{keys.NewSpanSet(spans...).Spans(), afterTS}}; len(remainders) > 0; {
		current := remainders[0]
		remainders = remainders[1:]
		readBatch := func(ctx context.Context, batch routing.SpanBatch) (rejected []keys.Span, err error) {
			if err := permits.Acquire(ctx); err != nil {
				return nil, err
			}
			defer permits.Release()
			for pending := keys.NewSpanSet(batch.Spans...); !pending.IsEmpty(); {
				request := &protocol.ChangesRequest{Spans: protocol.NewSpans(pending.Spans()), AfterTs: uint64(current.afterTS), ThroughTs: uint64(throughTS)}
				response, err := r.readPage(ctx, batch.Store, request, accept)
				if err != nil {
					return append(rejected, pending.Spans()...), err
				} else if len(response.CutKey) > 0 {
					mutex.Lock()
					remainders = append(remainders, remainder{[]keys.Span{keys.PointSpan(bytes.Clone(response.CutKey))}, protocol.Timestamp(response.CutTs)})
					mutex.Unlock()
				}
				newlyRejected := r.router.AcceptRejection(response.Rejection)
				rejected = append(rejected, newlyRejected...)
				pending = pending.Subtract(keys.NewSpanSet(slices.Concat(protocol.KeySpans(response.Covered), newlyRejected)...))
			}
			return rejected, nil
		}
		if err := r.router.DispatchSpans(ctx, protocol.ReplicaRead_REPLICA_READ_ANY, current.spans, readBatch); err != nil {
			return err
		}
	}
	return nil
}

// readPage sets the size of request, and passes the changes of its response to accept.
func (r changeReader) readPage(ctx context.Context, store *routing.Store, request *protocol.ChangesRequest, accept func([]byte) error) (*protocol.ChangesResponse, error) {
	memory := admission.MemoryAccount{Pool: r.pool}
	defer memory.Clear()
	request.MaxBytes = int64(memory.ReservePage(protocol.MaxChangePageBytes, pageCopyCount))
	response, err := routing.Call(ctx, store, protocol.StoreReadChanges, request)
	if err != nil {
		return nil, err
	} else if response.IsTooOld {
		return nil, &txn.SnapshotTooOldError{Timestamp: protocol.Timestamp(request.AfterTs)}
	}
	return response, syncutil.RunRecovering(func() error { return accept(response.Changes) })
}
