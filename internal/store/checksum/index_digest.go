package checksum

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/plan"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/store"
	"tessel/internal/txn"
)

// IndexedTable is the CBOR value of IndexDigestRequest.Table.
type IndexedTable struct {
	Table       *schema.Table
	Expressions []expr.IndexExpressions
}

// indexDigester adds rows and entries of one table to response.
type indexDigester struct {
	codec    *rowcodec.Codec
	indexes  []*expr.IndexEncoder
	response *protocol.IndexDigestResponse
	buffer   []byte
}

func (s service) digestIndexes(ctx context.Context, request *protocol.IndexDigestRequest) (_ *protocol.IndexDigestResponse, err error) {
	var indexed IndexedTable
	if err := plan.DecodeDeep(request.Table, &indexed); err != nil {
		return nil, err
	}
	table := indexed.Table
	result, err := s.store.Read(ctx, store.ReadRequest{ReadTS: protocol.Timestamp(request.ReadTs), Spans: protocol.KeySpans(request.Spans), IncludesDisputed: true})
	if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
		return &protocol.IndexDigestResponse{IsSnapshotTooOld: true}, nil
	} else if err != nil {
		return nil, err
	}
	var iterator mvcc.Iterator
	defer func() { err = errors.Join(err, iterator.Close(), result.Close()) }()
	codec := rowcodec.New(table)
	digester := indexDigester{codec: codec, indexes: expr.NewIndexEncoders(codec, indexed.Expressions), response: &protocol.IndexDigestResponse{Rejection: result.Rejection}}
	for range table.Indexes {
		digester.response.Digests = append(digester.response.Digests, &protocol.IndexDigest{})
	}
	for _, view := range result.Views {
		for iterator.Reset(view.View, view.View.Span, view.Patches, false); err == nil && iterator.Next(); {
			storageID := keys.DecodeTableID(iterator.Key())
			if ordinal := slices.IndexFunc(table.Indexes, func(index schema.Index) bool { return index.ID == storageID }); ordinal < 0 {
				err = digester.addRow(iterator.Key(), iterator.Value())
			} else {
				err = digester.addEntry(ordinal, iterator.Key(), iterator.Value())
			}
		}
		if err = errors.Join(err, iterator.Err(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return digester.response, nil
}

func (d *indexDigester) addRow(key keys.Key, value []byte) error {
	row, err := d.codec.DecodeRow(key, value)
	if err != nil {
		return err
	}
	d.response.RowCount++
	for ordinal, index := range d.indexes {
		entry, err := index.ComputeEntry(&expr.Environment{}, row)
		if err != nil {
			return err
		} else if entry.Key != nil {
			d.response.Digests[ordinal].HashDifference -= d.hashEntry(entry.Key, key)
		}
	}
	return nil
}

func (d *indexDigester) addEntry(ordinal int, key keys.Key, value []byte) error {
	rowKey, err := d.indexes[ordinal].DecodeRowKey(key, value)
	digest := d.response.Digests[ordinal]
	digest.EntryCount++
	digest.HashDifference += d.hashEntry(key, rowKey)
	return err
}

// hashEntry ignores the entry's value, whose encoding depends on the release that has written it.
func (d *indexDigester) hashEntry(entryKey, rowKey keys.Key) uint64 {
	d.buffer = mvcc.AppendMutation(d.buffer[:0], mvcc.Mutation{Key: entryKey, Value: rowKey})
	return xxhash.Sum64(d.buffer)
}
