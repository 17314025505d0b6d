package txn

import (
	"context"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

// duplicateChunkKeyCount bounds the keys of one request.
const duplicateChunkKeyCount = 16 << 10

// ListDuplicateKeys returns all inserted keys that have a row, for a commit that has reported one of them with duplicate.
// A commit reports only the first failure of any store. It fails with a *ConflictError if those rows have been deleted since.
func (c *Client) ListDuplicateKeys(ctx context.Context, duplicate *DuplicateKeyError) (duplicateKeys []keys.Key, err error) {
	reader, err := c.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	inserted := listPointSpans(duplicate.mutations, func(mutation mvcc.Mutation) bool { return mutation.MustNotExist })
	for spans := range slices.Chunk(inserted, duplicateChunkKeyCount) {
		rows, err := reader.readRows(ctx, spans)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			duplicateKeys = append(duplicateKeys, slices.Clone(row.Key))
		}
	}
	if duplicateKeys == nil {
		return nil, reader.NewConflictError(duplicate.Key)
	}
	return duplicateKeys, nil
}

func listPointSpans(mutations []mvcc.Mutation, isSelected func(mvcc.Mutation) bool) (spans []keys.Span) {
	for _, mutation := range mutations {
		if isSelected(mutation) {
			spans = append(spans, keys.PointSpan(mutation.Key))
		}
	}
	return spans
}
