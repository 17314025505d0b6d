package metaclient_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/metaclient/metamock"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

func TestBulkChangeFailsOnlyAfterOneLongOutage(t *testing.T) {
	const failureCount = 200
	for name, example := range map[string]struct {
		attemptDuration time.Duration
		isLeaderServing bool
		expectedErr     error
	}{
		"separate_outages": {2 * time.Second, true, nil},
		"silent_leader":    {2 * time.Second, false, metaclient.ErrUnavailable},
		"prompt_refusals":  {10 * time.Millisecond, true, metaclient.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mock := metamock.Start(t)
				protocol.GetClusterStatus.Handle(mock.Server, func(context.Context, *protocol.GetClusterStatusRequest) (*protocol.GetClusterStatusResponse, error) {
					return &protocol.GetClusterStatusResponse{}, nil
				})
				var attemptCount atomic.Int64
				protocol.ChangeRegions.Handle(mock.Server, func(ctx context.Context, _ *protocol.ChangeRegionsRequest) (*protocol.ChangeRegionsResponse, error) {
					if attemptCount.Add(1) > failureCount {
						return &protocol.ChangeRegionsResponse{}, nil
					}
					if example.isLeaderServing {
						if _, err := mock.Client.GetClusterStatus(ctx); err != nil {
							return nil, err
						}
					}
					timeutil.Sleep(ctx, example.attemptDuration)
					return nil, errors.New("the attempt was interrupted")
				})
				synctest.Wait()
				require.ErrorIs(t, mock.Client.Scatter(t.Context(), keys.FullSpan()), example.expectedErr)
			})
		})
	}
}
