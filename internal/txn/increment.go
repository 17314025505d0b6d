package txn

import (
	"context"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/rowcodec"
)

// Increment adds deltas, encoded by package rowcodec, to the row of key. The row must exist; otherwise
// the transaction fails with a *ConflictError. Peek tells in advance.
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
			mutation.Value, err = rowcodec.ChainDeltas(previous.Value, deltas)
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

// convertIncrements replaces each increment in mutations with a put of its result on the snapshot.
func (t *Transaction) convertIncrements(ctx context.Context, mutations []mvcc.Mutation) error {
	spans := listPointSpans(mutations, func(mutation mvcc.Mutation) bool { return mutation.Kind == mvcc.KindIncrement })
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
