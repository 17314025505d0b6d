package exec

import (
	"bytes"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// bytesPerWorker is the size of the pages of one Gather that justifies another goroutine
// for decoding and for the operators above it.
const bytesPerWorker = 512 << 10

// The size of rows is unknown until they arrive. A Get of more than maxGetSize bytes, which exceeds
// the largest row, is abandoned and repeated with 1/getShrinkFactor of its keys.
const maxGetSize, getShrinkFactor = 16 << 20, 16

func (x *execution) runTableRead(node *plan.Node, out consumer) error {
	return x.withSpans(node.FindScan(), func(spans []keys.Span, isExact bool) error {
		if !isExact && node.Kind == plan.KindGet {
			scan := *node.Scan
			scan.IsOrdered = true
			node = plan.NewGather(plan.NewScan(scan))
		}
		return x.readSpans(node, spans, out)
	})
}

// readSpans runs a Get or a Gather over spans, which have the form of spanBuilder.spans.
func (x *execution) readSpans(node *plan.Node, spans []keys.Span, out consumer) error {
	if node.Kind == plan.KindGet {
		return x.runGet(node, spans, out.newSink())
	}
	if partitions := node.FindScan().Partitions; partitions != nil && partitions.FirstRows != nil && partitions.FirstRows.IsByBound {
		return x.gatherFirstPartitions(node, spans, out)
	}
	if isLocal, err := x.gatherLocally(node, spans, out); isLocal {
		return err
	}
	return x.runGather(node, spans, out)
}

// gatherLocally runs a Gather at the gateway, if that has the rows of spans.
func (x *execution) gatherLocally(node *plan.Node, spans []keys.Span, out consumer) (isLocal bool, _ error) {
	reader, hasRows := x.tables.(LocalReader)
	if !hasRows || !reader.MayHaveLocalRows() || !node.IsPlainGather() {
		return false, nil
	}
	rowKeys, values, isLocal, err := reader.ScanLocally(x.ctx, keys.NewSpanSet(spans...).Spans())
	if !isLocal || err != nil {
		return isLocal, err
	}
	next := out.newSink()
	for node = node.Inputs[0]; node.Kind != plan.KindScan; node = node.Inputs[0] {
		next = x.newRowStage(node)(next)
	}
	if node.Scan.IsReverse {
		slices.Reverse(rowKeys)
		slices.Reverse(values)
	}
	return true, x.newRowEmitter(node.Scan, next)(rowKeys, values)
}

func (x *execution) runGet(node *plan.Node, spans []keys.Span, next sink) error {
	scan := node.Scan
	rowKeys := make([]keys.Key, len(spans))
	for i, span := range spans {
		rowKeys[i] = span.Start
	}
	if scan.Partitions != nil && scan.IsOrdered {
		slices.SortFunc(rowKeys, compareKeySuffixes)
	} else {
		slices.SortFunc(rowKeys, bytes.Compare)
	}
	if rowKeys = slices.CompactFunc(rowKeys, bytes.Equal); scan.IsReverse {
		slices.Reverse(rowKeys)
	}
	emit := x.newRowEmitter(scan, next)
	memory := &admission.MemoryAccount{Pool: x.budget.account.Pool, Limit: maxGetSize}
	defer memory.Clear()
	for keyCount, isReserved := vector.BatchSize, false; len(rowKeys) > 0; {
		chunk := rowKeys[:min(keyCount, len(rowKeys))]
		values, err := x.tables.Get(x.ctx, chunk, memory)
		switch {
		case sqlerror.GetCode(err) == sqlerror.OutOfMemory && (len(chunk) > 1 || !isReserved):
			keyCount = max(len(chunk)/getShrinkFactor, 1)
			if _ = memory.Resize(0); !isReserved {
				// After a stall, the query gets what the pool still has.
				isReserved, _ = true, memory.Reserve(x.ctx, admission.Demand{SizeBytes: 2 * maxGetSize, StartTime: x.budget.StartTime})
			}
			continue
		case err != nil:
			return err
		case memory.GetUsed() < vector.MaxBatchBytes:
			keyCount = min(2*keyCount, vector.BatchSize)
		}
		if err := emit(chunk, values); err != nil {
			return err
		}
		rowKeys, _ = rowKeys[len(chunk):], memory.Resize(0) // Only growth fails.
	}
	return nil
}

// rowEmitter decodes and filters the rows of a Get. A value is nil if its key has no row.
type rowEmitter func(rowKeys []keys.Key, values [][]byte) error

func (x *execution) newRowEmitter(scan *plan.Scan, next sink) rowEmitter {
	if scan.Partitions != nil {
		return x.newPartitionEmitter(scan, next)
	}
	decoder, next := x.newRowDecoder(scan, next)
	return func(rowKeys []keys.Key, values [][]byte) error {
		return x.emitStoredRows(decoder, rowKeys, values, next)
	}
}

// emitStoredRows passes the rows whose values are not nil to next.
func (x *execution) emitStoredRows(decoder *rowcodec.Decoder, rowKeys []keys.Key, values [][]byte, next sink) error {
	for index := 0; index < len(values); {
		decoder.Reset()
		for size := 0; index < len(values) && size < vector.MaxBatchBytes; index++ {
			if size += len(values[index]); values[index] == nil {
				continue
			}
			if err := decoder.AppendRow(rowKeys[index], values[index]); err != nil {
				return err
			}
		}
		if err := x.emitAll(decoder.Finish(), next); err != nil {
			return err
		}
	}
	return nil
}

// newRowDecoder returns the decoder of a Get, and the sink that filters its batches.
func (x *execution) newRowDecoder(scan *plan.Scan, next sink) (*rowcodec.Decoder, sink) {
	codec := rowcodec.New(scan.Table)
	if scan.Filter == nil {
		return codec.NewDecoder(scan.Columns), next
	}
	ordinals := slices.Concat(scan.Columns, scan.Filter.Columns())
	filter := scan.Filter.MapColumns(func(ordinal int) int { return slices.Index(ordinals, ordinal) })
	predicate, output := expr.Compile(filter, x.environment), vector.NewBatch(scan.Table.ListTypes(scan.Columns))
	return codec.NewDecoder(ordinals), func(batch *vector.Batch) error {
		rows, err := predicate.Select(batch, nil)
		if err != nil {
			return err
		}
		return emitSelected(&vector.Batch{Columns: batch.Columns[:len(scan.Columns)], RowCount: batch.RowCount}, rows, output, next)
	}
}

func (x *execution) runGather(node *plan.Node, spans []keys.Span, out consumer) error {
	scan := node.FindScan()
	out.isConcurrent = out.isConcurrent && !scan.IsOrdered && !scan.IsReverse
	return x.readChunks(node, out, func(receive func([]byte) error) error { return x.gatherChunks(node, spans, receive) })
}

// readChunks passes to out the output of node, which produce hands over as sequences of chunks that it does not reuse.
func (x *execution) readChunks(node *plan.Node, out consumer, produce func(receive func(chunks []byte) error) error) error {
	newChunkReader := func() func([]byte) error { return x.newChunkReader(node, out.newSink()) }
	readChunk := newChunkReader()
	var pool *chunkPool
	byteCount := 0
	err := produce(func(chunks []byte) error {
		if byteCount += len(chunks); pool == nil && byteCount >= bytesPerWorker && out.isConcurrent {
			pool = x.newChunkPool(newChunkReader)
		}
		if pool != nil {
			pool.maxWorkerCount = min(byteCount/bytesPerWorker, GetMaxWorkerCount())
			return pool.submitPage(chunks)
		}
		return visitChunks(chunks, func(c chunk) error { return readChunk(c.batches) })
	})
	if pool != nil {
		return getFirstError(pool.wait(), err)
	}
	return err
}

// gatherChunks runs the fragment of node over spans, and passes the chunks of each page to receive.
func (x *execution) gatherChunks(node *plan.Node, spans []keys.Span, receive func(chunks []byte) error) error {
	memory := x.budget.newReservation("broadcast input")
	defer memory.release()
	request, err := x.newGatherRequest(node, spans, partitioning{}, &memory)
	if err != nil || request == nil {
		return err
	}
	return x.tables.Gather(x.ctx, request, func(page []byte) error { return x.readPage(node.Inputs[0], page, receive) })
}

// newChunkReader returns a function that passes encoded batches of node's types to next.
func (x *execution) newChunkReader(node *plan.Node, next sink) func(chunk []byte) error {
	batch := vector.NewBatch(node.Types)
	return func(chunk []byte) (err error) {
		for len(chunk) > 0 && err == nil {
			if chunk, err = batch.Decode(chunk); err == nil {
				err = x.emitAll(batch, next)
			}
		}
		return err
	}
}

// newChunksReader is newChunkReader for a sequence of whole chunks.
func (x *execution) newChunksReader(node *plan.Node, next sink) func(chunks []byte) error {
	readBatches := x.newChunkReader(node, next)
	readChunk := func(c chunk) error { return readBatches(c.batches) }
	return func(chunks []byte) error { return visitChunks(chunks, readChunk) }
}

// newGatherRequest runs the broadcast inputs of node. It returns nil if spans has no key.
func (x *execution) newGatherRequest(node *plan.Node, spans []keys.Span, output partitioning, memory *reservation) (request *GatherRequest, err error) {
	if spans = keys.NewSpanSet(spans...).Spans(); len(spans) == 0 {
		return nil, nil
	}
	scan, root := node.FindScan(), node.Inputs[0]
	request = &GatherRequest{
		Table: scan.Table, Spans: spans, IsOrdered: scan.IsOrdered || scan.IsReverse, IsReverse: scan.IsReverse,
		Annotate: x.statistics.newAnnotator(node), Budget: x.budget,
	}
	if root.Kind == plan.KindLimit {
		selected, err := x.evaluateLimit(root.Limit)
		if err != nil {
			return nil, err
		}
		if selected.end != noLimit {
			request.RowLimit = selected.end
		}
	}
	broadcasts := make([][]byte, len(node.Inputs)-1)
	for i := range broadcasts {
		if broadcasts[i], err = x.encodeBroadcast(node, i, memory); err != nil {
			return nil, err
		}
		if x, err = x.withBroadcastKeys(node, i, broadcasts[i], memory); err != nil {
			return nil, err
		}
	}
	request.Fragment, err = x.encodeFragment(node, broadcasts, output, x.listPartitions(node, spans))
	return request, err
}
