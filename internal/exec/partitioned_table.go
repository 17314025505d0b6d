package exec

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/tablepartition"
	"tessel/internal/vector"
)

// A top-N by the partition key first reads firstWindowLength partitions, which leaves room for some empty future ones.
// Each further request has windowGrowthFactor times as many.
const firstWindowLength, windowGrowthFactor = 8, 16

// PartitionObserver follows the scans of partitioned tables. It must be safe for concurrent use.
type PartitionObserver interface {
	// ObservePartition precedes each read of rows or index entries of the partition with the object ID oid.
	ObservePartition(oid int64)
}

// selectPartitions returns the ascending indexes of the members that scan has to read.
func (x *execution) selectPartitions(scan *plan.Scan) (selected []int, err error) {
	set := scan.Partitions.Set
	if scan.Partitions.Ranges == nil {
		return set.ListAll(), nil
	}
	key := &plan.Scan{Table: &schema.Table{Columns: []schema.Column{{Type: set.KeyType}}, PrimaryKey: []int{0}}, Ranges: scan.Partitions.Ranges}
	err = x.withTableSpans(key, func(spans []keys.Span, _ bool) error {
		spans = slices.DeleteFunc(spans, keys.Span.IsEmpty)
		for i, span := range spans {
			if spans[i] = (keys.Span{Start: span.Start[keys.TablePrefixLength:], End: keys.Max}); keys.DecodeTableID(span.End) == key.Table.ID {
				spans[i].End = span.End[keys.TablePrefixLength:]
			}
		}
		selected = set.Select(keys.NewSpanSet(spans...))
		return nil
	})
	return selected, err
}

// withPartitionSpans passes to use the spans that spans, of the table of scan, have in the partitions that it reads.
func (x *execution) withPartitionSpans(scan *plan.Scan, spans []keys.Span, use func([]keys.Span) error) error {
	if scan.Partitions == nil {
		return use(spans)
	}
	selected, err := x.selectPartitions(scan)
	if err != nil {
		return err
	}
	memory, meter := admission.MemoryAccount{Pool: x.budget.account.Pool}, x.newWorkMeter()
	defer memory.Clear()
	var stored []keys.Span
	var sizeBytes int64
	for _, span := range spans {
		previousCount := len(stored)
		stored = scan.Partitions.Set.AppendSpans(stored, span, selected)
		addedCount := int64(len(stored) - previousCount)
		if sizeBytes += estimateSpanMemory(addedCount, addedCount*int64(len(span.Start))); sizeBytes > maxUnchargedSpanBytes && memory.Pool != nil {
			err = memory.Resize(sizeBytes - maxUnchargedSpanBytes)
		}
		if err = getFirstError(err, meter.Add(int(addedCount))); err != nil {
			return err
		}
	}
	if x.partitionObserver != nil {
		for _, index := range listMembers(scan.Partitions, stored) {
			x.partitionObserver.ObservePartition(scan.Partitions.Set.Members[index].OID)
		}
	}
	return use(stored)
}

// listMembers returns the indexes of the members that have a part of spans: in the order of scan, and then the default one.
func listMembers(partitions *plan.Partitions, spans []keys.Span) (indexes []int) {
	tablepartition.VisitTableSpans(spans, func(id keys.TableID, _ keys.Span) {
		if index := partitions.Set.FindStorageID(id); len(indexes) == 0 || indexes[len(indexes)-1] != index {
			indexes = append(indexes, index)
		}
	})
	slices.Sort(indexes)
	if indexes = slices.Compact(indexes); partitions.FirstRows != nil && partitions.FirstRows.IsReverse {
		ranges, _ := cutDefault(partitions.Set, indexes)
		slices.Reverse(ranges)
	}
	return indexes
}

// cutDefault splits a result of listMembers before the default partition.
func cutDefault(set *tablepartition.Set, indexes []int) (ranges, defaults []int) {
	count := len(indexes)
	if count > 0 && indexes[count-1] == set.FindDefault() {
		count--
	}
	return indexes[:count], indexes[count:]
}

// partitionList is the part of a fragmentMessage that names the partitions of its spans.
type partitionList struct {
	// Stored has the results of tablepartition.AppendStored, in the order of listMembers.
	Stored     []byte `cbor:"1,keyasint"`
	HasDefault bool   `cbor:"2,keyasint,omitempty"`
}

// listPartitions returns nil unless node is the Gather of a partitioned table.
func (x *execution) listPartitions(node *plan.Node, spans []keys.Span) *partitionList {
	partitions := node.FindScan().Partitions
	if partitions == nil {
		return nil
	}
	indexes := listMembers(partitions, spans)
	list := &partitionList{HasDefault: indexes[len(indexes)-1] == partitions.Set.FindDefault()}
	for _, index := range indexes {
		list.Stored = tablepartition.AppendStored(list.Stored, &partitions.Set.Members[index].Stored)
	}
	if x.statistics != nil {
		x.statistics.addNote(node, fmt.Sprintf("Partitions read: %d", len(indexes)))
	}
	return list
}

// ListPartitions returns the partitions of the fragment's spans, or nil for a plain table. They are in the order of
// plan.FirstRows, and rowLimit is that of its TopN, or 0. With hasDefault, the last is the default partition.
func (f *Fragment) ListPartitions() (partitions []tablepartition.Stored, hasDefault bool, rowLimit int64, err error) {
	scan := f.Scan().Partitions
	if scan == nil || f.partitions == nil {
		return nil, false, 0, nil
	}
	if scan.FirstRows != nil {
		selected, err := f.execution.evaluateLimit(f.nodes[0].Limit)
		if err != nil {
			return nil, false, 0, err
		}
		rowLimit = max(selected.end, 1)
	}
	partitions, err = tablepartition.DecodeStored(f.partitions.Stored, scan.Layouts)
	return partitions, f.partitions.HasDefault, rowLimit, err
}

// gatherFirstPartitions runs a Gather with plan.FirstRows.IsByBound. It stops once the TopN above has enough rows that precede all unread partitions.
func (x *execution) gatherFirstPartitions(node *plan.Node, spans []keys.Span, out consumer) error {
	root, partitions := node.Inputs[0], node.FindScan().Partitions
	limit, err := x.evaluateLimit(root.Limit)
	if err != nil {
		return err
	}
	spansByMember := map[int][]keys.Span{}
	for _, span := range spans {
		index := partitions.Set.FindStorageID(keys.DecodeTableID(span.Start))
		spansByMember[index] = append(spansByMember[index], span)
	}
	unread, window := cutDefault(partitions.Set, listMembers(partitions, spans))
	var precedingCount atomic.Int64
	for length := chooseFirstWindowLength(node.FindScan(), limit.end); len(unread)+len(window) > 0 && precedingCount.Load() < limit.end; length *= windowGrowthFactor {
		count := min(length, len(unread))
		var windowSpans []keys.Span
		for _, index := range slices.Concat(window, unread[:count]) {
			windowSpans = append(windowSpans, spansByMember[index]...)
		}
		counted := out
		if window, unread = nil, unread[count:]; len(unread) > 0 {
			next := partitions.Set.Members[unread[0]].Values
			counted.newSink = func() sink { return countPrecedingRows(root, partitions, next, &precedingCount, out.newSink()) }
		}
		if err := x.runGather(node, windowSpans, counted); err != nil {
			return err
		}
	}
	return nil
}

// chooseFirstWindowLength allows for one row in each partition if scan has a key prefix. Such a scan
// has about one region in a partition, which costs less than a second request.
func chooseFirstWindowLength(scan *plan.Scan, rowLimit int64) int {
	if len(scan.Ranges) == 0 || slices.ContainsFunc(scan.Ranges, func(keyRange plan.KeyRange) bool { return len(keyRange.Prefix) == 0 }) {
		return firstWindowLength
	}
	return max(int(min(rowLimit, firstWindowLength*windowGrowthFactor))+firstWindowLength/2, firstWindowLength)
}

// countPrecedingRows returns a sink that counts the rows which precede all values in the order of the TopN root, and passes all rows to next.
func countPrecedingRows(root *plan.Node, partitions *plan.Partitions, values keys.Span, count *atomic.Int64, next sink) sink {
	var encoded []byte
	return func(batch *vector.Batch) error {
		column := batch.Columns[root.SortKeys[0].Expr.Index]
		for row := range batch.RowCount {
			encoded = rowcodec.AppendKeyDatum(encoded[:0], partitions.Set.KeyType, column.Get(row))
			if isReverse := partitions.FirstRows.IsReverse; isReverse && bytes.Compare(encoded, values.End) >= 0 || !isReverse && bytes.Compare(encoded, values.Start) < 0 {
				count.Add(1)
			}
		}
		return next(batch)
	}
}

// compareKeySuffixes orders the keys of several partitions by their columns.
func compareKeySuffixes(a, b keys.Key) int {
	if order := bytes.Compare(a[keys.TablePrefixLength:], b[keys.TablePrefixLength:]); order != 0 {
		return order
	}
	return bytes.Compare(a, b)
}

// newPartitionEmitter is newRowEmitter for a partitioned table.
func (x *execution) newPartitionEmitter(scan *plan.Scan, next sink) rowEmitter {
	set, emitters := scan.Partitions.Set, map[keys.TableID]rowEmitter{}
	return func(rowKeys []keys.Key, values [][]byte) error {
		for len(rowKeys) > 0 {
			id, count := keys.DecodeTableID(rowKeys[0]), 1
			for count < len(rowKeys) && keys.DecodeTableID(rowKeys[count]) == id {
				count++
			}
			if emitters[id] == nil {
				member := &set.Members[set.FindStorageID(id)]
				projection := member.Project(scan.Columns, scan.Filter)
				emitters[id] = x.newRowEmitter(&plan.Scan{Table: member.Table, Columns: projection.Columns, Filter: projection.Filter},
					func(batch *vector.Batch) error { return next(projection.AddOID(batch, member.OID)) })
			}
			if err := emitters[id](rowKeys[:count], values[:count]); err != nil {
				return err
			}
			rowKeys, values = rowKeys[count:], values[count:]
		}
		return nil
	}
}
