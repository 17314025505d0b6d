// Package capture reads the changes of key ranges between two timestamps, for change feeds and continuous backups.
//
// It is an ordinary read at the upper timestamp: it passes the read barrier, looks up the outcomes of locks, and
// rejects the ranges that the store cannot serve. So no later commit undercuts that timestamp, and a consumer that
// covers each key once for (T0, T1], then for (T1, T2], misses and repeats nothing across splits, merges, moves and
// failovers. Stores keep no durable state for a consumer, which holds back garbage collection with a protocol.HistoryHold.
package capture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/store"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

// pageCopyCount covers the response, its growth and the versions of one key.
const pageCopyCount = 4

// Read returns the first page of request, whose ThroughTs must not be above the oracle's last timestamp. An AfterTs of 0 selects
// the rows at ThroughTs, as inserts. scanCount is that of mvcc.ChangeReader. The caller accounts for the memory of MaxBytes.
func Read(ctx context.Context, source *store.Store, request *protocol.ChangesRequest) (response *protocol.ChangesResponse, scanCount int, err error) {
	response = &protocol.ChangesResponse{}
	scanCount, err = fillResponse(ctx, source, request, response)
	if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
		return &protocol.ChangesResponse{IsTooOld: true}, 0, nil
	}
	return response, scanCount, err
}

func fillResponse(ctx context.Context, source *store.Store, request *protocol.ChangesRequest, response *protocol.ChangesResponse) (scanCount int, err error) {
	afterTS, throughTS := protocol.Timestamp(request.AfterTs), protocol.Timestamp(request.ThroughTs)
	if afterTS > throughTS || request.MaxBytes <= 0 {
		return 0, fmt.Errorf("invalid request for changes: after_ts %d, through_ts %d, max_bytes %d", afterTS, throughTS, request.MaxBytes)
	}
	read, err := source.Read(ctx, store.ReadRequest{ReadTS: throughTS, Spans: keys.NewSpanSet(protocol.KeySpans(request.Spans)...).Spans(), OmitsPatches: true})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, read.Close()) }()
	reader, err := read.NewChangeReader(cmp.Or(afterTS, throughTS))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	reader.Visit = func(change mvcc.Change) { response.Changes = mvcc.AppendChange(response.Changes, change) }
	reader.MaxBytes = int(request.MaxBytes)
	readView := reader.Read
	if afterTS == 0 {
		readView = reader.ReadRows
	}
	var covered []keys.Span
	for _, view := range read.Views {
		endKey, err := readView(ctx, view.View)
		if err != nil {
			return 0, err
		}
		if covered = append(covered, keys.Span{Start: view.View.Span.Start, End: endKey}); reader.CutKey != nil || !bytes.Equal(endKey, view.View.Span.End) {
			break
		}
	}
	response.Covered, response.Rejection = protocol.NewSpans(keys.NewSpanSet(covered...).Spans()), read.Rejection
	response.CutKey, response.CutTs = reader.CutKey, uint64(reader.CutTS)
	return reader.ScanCount, nil
}

// Register serves protocol.StoreReadChanges, and charges its pages to pool. registerer may be nil.
func Register(server *transport.Server, source *store.Store, pool *admission.MemoryPool, registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	scanCounter := factory.NewCounter(prometheus.CounterOpts{
		Name: "tessel_store_change_scans_total", Help: "Regions that a change feed has scanned, because their key log did not reach back far enough.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_store_key_log_bytes", Help: "Memory of the recent keys that are kept for readers of changes."},
		func() float64 { return float64(source.Rows().GetKeyLogBytes()) })
	protocol.StoreReadChanges.Handle(server, func(ctx context.Context, request *protocol.ChangesRequest) (*protocol.ChangesResponse, error) {
		memory := &admission.MemoryAccount{Pool: pool}
		request.MaxBytes = int64(memory.ReservePage(int(min(request.MaxBytes, protocol.MaxChangePageBytes)), pageCopyCount))
		response, scanCount, err := Read(ctx, source, request)
		memory.HoldUntil(ctx, int64(cap(response.Changes)))
		scanCounter.Add(float64(scanCount))
		return response, err
	})
}
