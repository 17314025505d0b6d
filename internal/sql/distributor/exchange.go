package distributor

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/exec"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	// DefaultExchangeThreshold is the size of a page, in bytes, from which retaining it is worth more round trips.
	DefaultExchangeThreshold = 256 << 10
	// After maxRetainedLossCount losses, rows go to the gateway. That also works between stores
	// that cannot reach each other.
	maxRetainedLossCount = 2
	// After the first loss, the stores together send the gateway up to recoveryDeliveryBytes of each output. If a partition
	// has caused it, each further exchange between two stores may cost another timeout.
	recoveryDeliveryBytes = 32 << 20
	// outputsCallTimeout bounds the wait for a store to renew or drop its outputs.
	outputsCallTimeout = time.Second
	// maxConcurrentCallCount bounds the stores that renew or drop their outputs at once.
	maxConcurrentCallCount = 256
)

// exchange implements exec.Exchange.
type exchange struct {
	*Reader
	id uint64
	// threshold is positive; see Reader.ExchangeThreshold.
	threshold int64
	// lossCount is the number of times that outputs were produced again.
	lossCount int

	// stopRenewal is nil until a store retains an output. It returns once renewal has ended.
	stopRenewal func()
	mutex       sync.Mutex
	// holders is guarded by mutex. It has every store that has retained an output, or may have an unrepeatable one.
	holders map[*routing.Store]struct{}
}

// OpenExchange implements exec.Exchanger.
func (r *Reader) OpenExchange() exec.Exchange {
	e := &exchange{Reader: r, id: rand.Uint64() | 1, threshold: DefaultExchangeThreshold}
	if r.ExchangeThreshold > 0 {
		e.threshold = r.ExchangeThreshold
	}
	return e
}

// getMinRetainedSize returns the size from which a store retains an input of a stage.
func (e *exchange) getMinRetainedSize() int64 {
	if e.lossCount > maxRetainedLossCount {
		return maxResponseSize
	} else if e.lossCount > 0 {
		return max(e.threshold, min(recoveryDeliveryBytes/int64(max(e.Router.CountStores(), 1)), maxResponseSize))
	}
	return e.threshold
}

// outputs implements exec.Outputs.
//
// Invariant between calls: the shares and the delivered pages cover the producer's key spans or
// tasks exactly once. A task names the outputs that it reads, so an output whose response was
// lost or dropped is never read. Producing a share again leaves the rows of every partition
// unchanged, because all rows are read at one timestamp. So finished tasks stay valid.
type outputs struct {
	exchange *exchange
	// shares has the stores that have answered and have not failed since.
	shares map[protocol.NodeID]*share
	// reproduce adds new shares or delivers pages for the work of lost. It is nil if that could change the rows.
	reproduce func(ctx context.Context, lost *share) error
}

// share is the outputs that one store retains, and the work that they stand for.
type share struct {
	store     *routing.Store
	outputIDs []uint64
	// sizes has the bytes of each partition, or is empty without outputs.
	sizes []int64
	spans []keys.Span
	tasks []task
}

func (e *exchange) newOutputs() *outputs {
	return &outputs{exchange: e, shares: map[protocol.NodeID]*share{}}
}

func (o *outputs) Size() (size int64) {
	for _, s := range o.shares {
		for _, partitionSize := range s.sizes {
			size += partitionSize
		}
	}
	return size
}

// add records a response. It returns the share to which the caller adds its work, or nil if output is nil.
func (o *outputs) add(ctx context.Context, store *routing.Store, output *protocol.RetainedOutput) *share {
	s := o.shares[store.ID]
	if s == nil {
		s = &share{store: store}
		o.shares[store.ID] = s
	}
	if output == nil {
		return nil
	}
	o.exchange.addHolder(ctx, store)
	var sizes partitionSizes
	sizes.add(s.sizes)
	sizes.add(output.PartitionSizes)
	s.outputIDs, s.sizes = append(s.outputIDs, output.Id), sizes[:]
	return s
}

// appendSources appends the stores that retain rows of partitions.
func (o *outputs) appendSources(sources []*protocol.OutputSource, partitions []uint32) []*protocol.OutputSource {
	for id, s := range o.shares {
		if len(s.sizes) > 0 && slices.ContainsFunc(partitions, func(partition uint32) bool { return s.sizes[partition] > 0 }) {
			sources = append(sources, &protocol.OutputSource{StoreId: uint64(id), OutputIds: s.outputIDs})
		}
	}
	return sources
}

// replaceShares produces the shares of the given stores again.
func (o *outputs) replaceShares(ctx context.Context, lostStores []protocol.NodeID) error {
	var lost share
	for _, id := range lostStores {
		if s := o.shares[id]; s != nil {
			lost.spans, lost.tasks = append(lost.spans, s.spans...), append(lost.tasks, s.tasks...)
			delete(o.shares, id)
		}
	}
	switch {
	case len(lost.spans)+len(lost.tasks) == 0:
		return nil
	case o.reproduce == nil:
		return sqlerror.New(sqlerror.ConnectionFailure, "a store has lost intermediate rows that could differ if they were computed again").
			WithHint("Run the statement again.")
	}
	o.exchange.lossCount++
	return o.reproduce(ctx, &lost)
}

func (e *exchange) ListRegionStarts(spans []keys.Span) (starts []keys.Key) {
	table := e.Router.Snapshot()
	for _, span := range spans {
		for piece := range table.Cut(span) {
			if !bytes.Equal(piece.Start, span.Start) {
				starts = append(starts, piece.Start)
			}
		}
	}
	return starts
}

func (e *exchange) Scatter(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) (exec.Outputs, error) {
	g, err := e.newGather(ctx, request)
	if err != nil {
		return nil, err
	}
	defer g.annotate()
	g.exchange, g.exchangeID, g.isUnrepeatable = e, e.id, !request.IsRepeatable
	result := e.newOutputs()
	cover := func(ctx context.Context, spans []keys.Span) error {
		g.minRetainedSize = e.getMinRetainedSize()
		return g.cover(ctx, spans, func(accepted page) error {
			if s := result.add(ctx, accepted.store, accepted.response.Output); s != nil {
				s.spans = append(s.spans, accepted.covered...)
			}
			return deliver(accepted.response.Page)
		})
	}
	if request.IsRepeatable {
		result.reproduce = func(ctx context.Context, lost *share) error {
			annotate(request.Annotate, "Exchange recovery: %d key ranges read again", len(lost.spans))
			return cover(ctx, keys.NewSpanSet(lost.spans...).Spans())
		}
	}
	return result, cover(ctx, request.Spans)
}

// addHolder keeps the outputs of store from expiring until Close.
func (e *exchange) addHolder(ctx context.Context, store *routing.Store) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.holders == nil {
		e.holders = map[*routing.Store]struct{}{}
		e.startRenewal(ctx)
	}
	e.holders[store] = struct{}{}
}

// recordUnrepeatableCall makes Close release the output of a call even if its response is lost or dropped. The
// store's stop would otherwise wait for that output.
func (e *exchange) recordUnrepeatableCall(ctx context.Context, store *routing.Store, output *protocol.RetainedOutput, callErr error) {
	if output != nil || callErr != nil {
		e.addHolder(ctx, store)
	}
}

func (e *exchange) startRenewal(ctx context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for timeutil.Sleep(ctx, protocol.OutputLifetime/4) {
			e.callHolders(ctx, protocol.StoreRenewOutputs)
		}
	})
	e.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
}

func (e *exchange) Close(ctx context.Context) {
	if e.stopRenewal != nil {
		e.stopRenewal()
		e.callHolders(context.WithoutCancel(ctx), protocol.StoreReleaseOutputs)
	}
}

func (e *exchange) callHolders(ctx context.Context, method transport.Method[protocol.OutputsRequest, protocol.OutputsResponse]) {
	e.mutex.Lock()
	holders := slices.Collect(maps.Keys(e.holders))
	e.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, outputsCallTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCallCount)
	for _, store := range holders {
		calls.Go(func() error {
			_, err := routing.Call(ctx, store, method, &protocol.OutputsRequest{ExchangeId: e.id})
			return err
		})
	}
	_ = calls.Wait() // An output that is not released expires, and one that is not renewed is produced again.
}

// annotate adds a line to EXPLAIN ANALYZE, unless addLine is nil.
func annotate(addLine func(string), format string, arguments ...any) {
	if addLine != nil {
		addLine(fmt.Sprintf(format, arguments...))
	}
}
