package store

import (
	"bytes"
	"context"
	"errors"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

func (s *Store) handleListChangedKeys(ctx context.Context, request *protocol.RowsRequest) (response *protocol.RowsResponse, err error) {
	spans, err := decodeSpans(request.GetSpans())
	if err != nil {
		return nil, err
	}
	afterTS := protocol.Timestamp(request.GetChangedAfterTs())
	result, err := s.Read(ctx, ReadRequest{ReadTS: protocol.Timestamp(request.GetReadTs()), Spans: spans})
	if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
		return &protocol.RowsResponse{IsTooOld: true}, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, result.Close()) }()
	response = &protocol.RowsResponse{Rejection: result.Rejection}
	for i, isFull := 0, false; i < len(result.Views) && !isFull && err == nil; i++ {
		if afterTS < result.Views[i].read.Attributes.GCSafePoint {
			return &protocol.RowsResponse{IsTooOld: true}, nil
		}
		err = result.Views[i].View.VisitChangedKeys(ctx, afterTS, result.outcomes, func(key keys.Key) bool {
			if isFull = len(response.Rows) >= maxUnchargedResponseBytes; isFull {
				response.Rejection = s.rejectFrom(result, i, bytes.Clone(key))
			} else {
				response.Rows = mvcc.AppendMutation(response.Rows, mvcc.Mutation{Key: key})
			}
			return !isFull
		})
	}
	return response, err
}
