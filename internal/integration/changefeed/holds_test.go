package changefeed_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

func TestHistoryHoldKeepsVersionsUntilItsMaximumLag(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		hold := &protocol.HistoryHold{Name: "test", Timestamp: f.First.ShowLastCommitTS(), MaxLagNanoseconds: int64(3 * harness.CollectionTime)}
		readAtHold := func() error {
			reader, err := f.Transactions.BeginAt(protocol.Timestamp(hold.Timestamp))
			if err != nil {
				return err
			}
			defer reader.Close()
			_, err = reader.Scan(t.Context(), keys.FullSpan())
			return err
		}
		for range 2 {
			require.NoError(t, f.Meta.SwapHistoryHold(t.Context(), nil, hold), "a repeated request succeeds")
		}
		renewed := proto.CloneOf(hold)
		renewed.Data = []byte("lease")
		require.ErrorIs(t, f.Meta.SwapHistoryHold(t.Context(), nil, renewed), metaclient.ErrHoldChanged)
		f.First.Run(harness.TransferSQL)
		f.CyclePower("meta-1")
		time.Sleep(harness.CollectionTime)
		require.NoError(t, readAtHold())

		time.Sleep(3 * harness.CollectionTime)
		require.ErrorAs(t, readAtHold(), new(*txn.SnapshotTooOldError))
		holds, safePoint, err := f.Meta.ListHistoryHolds(t.Context())
		require.NoError(t, err)
		require.Less(t, holds[0].Timestamp, uint64(safePoint))
		require.ErrorIs(t, f.Meta.SwapHistoryHold(t.Context(), hold, renewed), metaclient.ErrBelowSafePoint)
		require.NoError(t, f.Meta.SwapHistoryHold(t.Context(), hold, nil))
		holds, _, err = f.Meta.ListHistoryHolds(t.Context())
		require.NoError(t, err)
		require.Empty(t, holds)
	})
}
