package txn

import (
	"context"
	"fmt"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/rowcodec"
)

// Increment adds deltas, encoded by package rowcodec, to the row of key. The row must exist; otherwise
// the transaction fails with a *ConflictError. Exists tells in advance.
//
// If the transaction reads nothing, it is equivalent to one that started just before its commit: the
// deltas are added to the newest row, and concurrent increments of the row do not conflict. After any
// read, before or after this call, it has the effect of Get and Put.
func (t *Transaction) Increment(key keys.Key, deltas []byte) (err error) {
	mutation := mvcc.Mutation{Key: key, Value: deltas, Kind: mvcc.KindIncrement}
	if previous, isBuffered := t.buffer.get(key); isBuffered {
		switch mutation.Kind = previous.Kind; previous.Kind {
		case mvcc.KindPut:
			mutation.Value, err = rowcodec.AddDeltas(nil, previous.Value, deltas)
		case mvcc.KindIncrement:
			mutation.Value, err = mvcc.SumDeltas(previous.Value, deltas)
		case mvcc.KindDelete:
			err = t.newMissingRowError(key)
		}
	}
	if err != nil {
		return err
	}
	return t.write(mutation)
}

func (t *Transaction) newMissingRowError(key keys.Key) error {
	return &ConflictError{Key: key, priority: t.priority, status: mvcc.StatusMissingRow}
}

// Exists reports whether each key has a row, for a transaction that is about to increment them. A row
// that the region's leader has at that moment counts as present, without a read barrier, because
// Commit checks it again. Only an absent row makes this a read.
func (t *Transaction) Exists(ctx context.Context, rowKeys []keys.Key) ([]bool, error) {
	isPresent := make([]bool, len(rowKeys))
	var probedIndexes []int
	for i, key := range rowKeys {
		if mutation, isBuffered := t.buffer.get(key); isBuffered {
			isPresent[i] = mutation.Kind != mvcc.KindDelete
		} else if !t.hasRead.Load() {
			probedIndexes = append(probedIndexes, i)
		}
	}
	if err := t.client.probeRows(ctx, rowKeys, probedIndexes, isPresent); err != nil || !slices.Contains(isPresent, false) {
		return isPresent, err
	}
	values, err := t.Peek(ctx, rowKeys)
	for i, value := range values {
		if isPresent[i] = value != nil; !isPresent[i] {
			t.hasRead.Store(true)
		}
	}
	return isPresent, err
}

func (c *Client) probeRows(ctx context.Context, rowKeys []keys.Key, indexes []int, isPresent []bool) error {
	if len(indexes) == 0 {
		return nil
	}
	return routing.DispatchKeys(ctx, c.router, toLeader, indexes, func(index int) keys.Key { return rowKeys[index] },
		func(ctx context.Context, batch routing.KeyBatch[int]) ([]int, error) {
			indexes := batch.ListItems()
			request := &protocol.ProbeRequest{}
			for _, index := range indexes {
				request.Keys = append(request.Keys, rowKeys[index])
			}
			response, err := routing.Call(ctx, batch.Store, protocol.StoreProbeRows, request)
			if err != nil {
				return nil, err
			}
			if len(response.GetIsPresent()) != len(indexes) {
				return nil, fmt.Errorf("store %d returned %d results for %d keys", batch.Store.ID, len(response.GetIsPresent()), len(indexes))
			}
			for i, index := range indexes {
				isPresent[index] = response.GetIsPresent()[i]
			}
			return nil, nil
		})
}

// convertIncrements replaces each increment in mutations with a put of its result on the snapshot.
func (t *Transaction) convertIncrements(ctx context.Context, mutations []mvcc.Mutation) error {
	var spans []keys.Span
	for _, mutation := range mutations {
		if mutation.Kind == mvcc.KindIncrement {
			spans = append(spans, keys.PointSpan(mutation.Key))
		}
	}
	rows, err := t.readRows(ctx, spans)
	for i := 0; i < len(mutations) && len(spans) > 0 && err == nil; i++ {
		if mutations[i].Kind == mvcc.KindIncrement {
			mutations[i].Value, err = t.addDeltas(findValue(rows, mutations[i].Key), mutations[i])
			mutations[i].Kind = mvcc.KindPut
		}
	}
	return err
}

// addDeltas returns the result of an increment on row, which is nil if the key has none.
func (t *Transaction) addDeltas(row []byte, increment mvcc.Mutation) ([]byte, error) {
	if row == nil {
		return nil, t.newMissingRowError(increment.Key)
	}
	return rowcodec.AddDeltas(nil, row, increment.Value)
}
