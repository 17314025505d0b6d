package txn

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/outcome"
)

// readRows returns the stored rows of spans, which may overlap, in key order.
func (t *Transaction) readRows(ctx context.Context, spans []keys.Span) ([]mvcc.Patch, error) {
	if t.isFinished {
		return nil, ErrFinished
	}
	if spans = keys.NewSpanSet(spans...).Spans(); len(spans) == 0 {
		return nil, nil
	} else if t.hasPrefetchedRows(spans) {
		return t.prefetchedRows.selectRows(spans), nil
	} else if t.missedSpans != nil {
		*t.missedSpans = append(*t.missedSpans, spans...)
		return nil, ErrNotPrefetched
	}
	relay := t.NewOutcomeRelay(ctx)
	defer relay.Close()
	ctx = relay.Offer(ctx)
	var mutex sync.Mutex
	var rows []mvcc.Patch
	err := t.client.router.DispatchSpans(ctx, t.ReplicaRead, spans, func(ctx context.Context, batch routing.SpanBatch) ([]keys.Span, error) {
		request := &protocol.RowsRequest{ReadTs: uint64(t.GetStatementTS()), ReplicaRead: t.ReplicaRead, Spans: protocol.NewSpans(batch.Spans), StagingIds: t.stagingIDs}
		response, err := t.requestRows(ctx, batch, request)
		if err != nil {
			return nil, err
		}
		if response.GetIsTooOld() {
			return nil, &SnapshotTooOldError{Timestamp: t.GetStatementTS()}
		}
		if err := chargeRead(t.ReadMemory, len(response.GetRows())); err != nil {
			return nil, err
		}
		list, err := mvcc.ParseMutationList(response.GetRows())
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i := range list.Len() {
			row := list.Get(i)
			rows = append(rows, mvcc.Patch{Key: row.Key, Value: row.Value})
		}
		return t.client.router.AcceptRejection(response.GetRejection()), nil
	})
	slices.SortFunc(rows, func(a, b mvcc.Patch) int { return bytes.Compare(a.Key, b.Key) })
	return rows, err
}

// NewOutcomeRelay returns a relay for the transaction's reads.
func (t *Transaction) NewOutcomeRelay(ctx context.Context) *outcome.Relay {
	return t.client.Outcomes.NewRelay(ctx, t.GetStatementTS())
}

// requestRows asks the other replicas too if the batch's store stalls.
func (t *Transaction) requestRows(ctx context.Context, batch routing.SpanBatch, request *protocol.RowsRequest) (*protocol.RowsResponse, error) {
	if t.ReplicaRead != protocol.ReplicaRead_REPLICA_READ_ANY {
		return t.client.readCalls.Read(ctx, batch.Store, request)
	}
	return routing.ReplicaRace[protocol.RowsResponse]{
		Store:       batch.Store,
		ListRegions: func() []*routing.Region { return t.client.router.Snapshot().ListRegions(batch.Spans) },
		Call: func(ctx context.Context, store *routing.Store, _ bool) (*protocol.RowsResponse, error) {
			return t.client.readCalls.Read(ctx, store, request)
		},
		IsComplete: func(response *protocol.RowsResponse) bool { return response.Rejection == nil },
	}.Run(ctx)
}

// chargeRead adds the size of a response to memory, which may be nil.
func chargeRead(memory *admission.MemoryAccount, sizeBytes int) error {
	if memory != nil {
		if err := memory.Add(int64(sizeBytes)); err != nil {
			return err
		}
	}
	return nil
}
