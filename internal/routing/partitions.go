package routing

import (
	"context"
	"errors"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// FetchPartitions passes all parts of the response to receive, and advances request.Offset. If the
// store is unreachable or lacks an output, the error is a *StoreError.
func FetchPartitions(ctx context.Context, store *Store, request *protocol.FetchPartitionsRequest, receive func(chunks []byte) error) error {
	for {
		response, err := Call(ctx, store, protocol.StoreFetchPartitions, request)
		if _, isRemote := errors.AsType[*transport.RemoteError](err); isRemote {
			return &StoreError{NodeID: store.ID, Cause: err}
		} else if err != nil {
			return err
		}
		if err := receive(response.Chunks); err != nil || !response.HasMore {
			return err
		}
		request.Offset += int64(len(response.Chunks))
	}
}
