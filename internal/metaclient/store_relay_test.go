package metaclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient/metamock"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// K1280: each relay got another copy every 250 ms.
func TestSlowCallHasOneCopyAtEachRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := metamock.Start(t)
		var callCount atomic.Int64
		answerSlowly := func(ctx context.Context, _ *protocol.GatewayCall) (*protocol.CallGatewaysResponse, error) {
			callCount.Add(1)
			timeutil.Sleep(ctx, 5*time.Second)
			return &protocol.CallGatewaysResponse{}, ctx.Err()
		}
		protocol.CallGateways.Handle(mock.Server, answerSlowly)
		for _, host := range []string{"store-1", "store-2"} {
			protocol.RelayGatewayCall.Handle(mock.StartServer(t, host), answerSlowly)
		}
		_, err := mock.Client.CallGatewaysFromStore(t.Context(), &protocol.GatewayCall{}, []string{"store-1:1", "store-2:1"})
		require.NoError(t, err)
		require.EqualValues(t, 3, callCount.Load())
	})
}
