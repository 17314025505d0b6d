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

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/store"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

// maxResponseBytes is the Request.MaxBytes of protocol.StoreReadChanges.
const maxResponseBytes = 2 << 20

// Request selects the changes with a commit timestamp in (AfterTS, ThroughTS].
type Request struct {
	// Spans is sorted and disjoint.
	Spans []keys.Span
	// ThroughTS must not be above the oracle's last timestamp. An AfterTS of 0 selects the rows at ThroughTS, as inserts.
	AfterTS, ThroughTS protocol.Timestamp
	// MaxBytes is positive. The read ends at the first key after changes of that size.
	MaxBytes int
}

// Result leaves the requested keys that are in neither Covered nor Rejection to another request.
type Result struct {
	// Covered is sorted and disjoint.
	Covered   []keys.Span
	Rejection *protocol.ReadRejection
	// ScanCount is that of mvcc.ChangeReader.
	ScanCount int
}

// Read calls visit for each change in Result.Covered, by key and then in commit order. The slices of a change are valid
// until visit returns. Read fails with a *txn.SnapshotTooOldError if AfterTS is below the GC safe point.
func Read(ctx context.Context, source *store.Store, request Request, visit func(mvcc.Change)) (_ Result, err error) {
	if request.AfterTS > request.ThroughTS || request.MaxBytes <= 0 {
		return Result{}, fmt.Errorf("invalid request for changes: AfterTS %d, ThroughTS %d, MaxBytes %d", request.AfterTS, request.ThroughTS, request.MaxBytes)
	}
	read, err := source.Read(ctx, store.ReadRequest{ReadTS: request.ThroughTS, Spans: request.Spans, OmitsPatches: true})
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, read.Close()) }()
	reader, err := read.NewChangeReader(cmp.Or(request.AfterTS, request.ThroughTS))
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	reader.Visit, reader.MaxBytes = visit, request.MaxBytes
	readView := reader.Read
	if request.AfterTS == 0 {
		readView = reader.ReadRows
	}
	var covered []keys.Span
	for _, view := range read.Views {
		endKey, err := readView(ctx, view.View)
		if err != nil {
			return Result{}, err
		}
		if covered = append(covered, keys.Span{Start: view.View.Span.Start, End: endKey}); !bytes.Equal(endKey, view.View.Span.End) {
			break
		}
	}
	return Result{Covered: keys.NewSpanSet(covered...).Spans(), Rejection: read.Rejection, ScanCount: reader.ScanCount}, nil
}

// Register serves protocol.StoreReadChanges. registerer may be nil.
func Register(server *transport.Server, source *store.Store, registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	scanCount := factory.NewCounter(prometheus.CounterOpts{
		Name: "tessel_store_change_scans_total", Help: "Regions that a change feed has scanned, because their key log did not reach back far enough.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_store_key_log_bytes", Help: "Memory of the recent keys that are kept for readers of changes."},
		func() float64 { return float64(source.Rows().GetKeyLogBytes()) })
	protocol.StoreReadChanges.Handle(server, func(ctx context.Context, message *protocol.ChangesRequest) (*protocol.ChangesResponse, error) {
		response := &protocol.ChangesResponse{}
		request := Request{
			Spans: keys.NewSpanSet(protocol.KeySpans(message.Spans)...).Spans(), MaxBytes: maxResponseBytes,
			AfterTS: protocol.Timestamp(message.AfterTs), ThroughTS: protocol.Timestamp(message.ThroughTs),
		}
		result, err := Read(ctx, source, request, func(change mvcc.Change) { response.Changes = mvcc.AppendChange(response.Changes, change) })
		if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
			return &protocol.ChangesResponse{IsTooOld: true}, nil
		}
		scanCount.Add(float64(result.ScanCount))
		response.Covered, response.Rejection = protocol.NewSpans(result.Covered), result.Rejection
		return response, err
	})
}
