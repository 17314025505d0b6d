package routing_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/knownbug"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const rejectedMessage = "its replicas have no leader, or are being changed"

// dispatchToMovedRegion returns the error of work that the stores accept at currentEpoch only. onRejection precedes each rejection.
func dispatchToMovedRegion(t *testing.T, router *routing.Router, currentEpoch protocol.Epoch, onRejection func(sentEpoch protocol.Epoch)) error {
	return routing.DispatchKeys(t.Context(), router, anyReplica, []keys.Key{{1}}, func(key keys.Key) keys.Key { return key },
		func(_ context.Context, batch routing.KeyBatch[keys.Key]) ([]keys.Key, error) {
			if sentEpoch := batch.Regions[0].Region.Epoch; sentEpoch != currentEpoch {
				onRejection(sentEpoch)
				return batch.ListItems(), nil
			}
			return nil, nil
		})
}

// The former stores of a region reject its work without a route.
func TestGatewayWithLaggingWatchFindsAMovedRegion(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1475", rejectedMessage) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const currentEpoch = 14
		router, mock := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1)}, newLedRoute(1, currentEpoch, newSpan(0, 5), 2))
		protocol.WatchRoutes.Handle(mock.Server, func(ctx context.Context, _ *protocol.WatchRoutesRequest) (*protocol.WatchRoutesResponse, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		router.StartWatch()
		require.NoError(t, dispatchToMovedRegion(t, router, currentEpoch, func(protocol.Epoch) {}))
	})
}

// A move to another triple changes the epoch 12 times.
func TestSlowAttemptsOutlastTheMoveOfTheirRegion(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1475", rejectedMessage) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const currentEpoch, attemptDuration = 14, 1500 * time.Millisecond
		router, _ := startRouter(t, []*protocol.RegionRoute{newLedRoute(1, 2, newSpan(0, 5), 1)})
		require.NoError(t, dispatchToMovedRegion(t, router, currentEpoch, func(sentEpoch protocol.Epoch) {
			time.Sleep(attemptDuration)
			router.UpdateRoutes([]*protocol.RegionRoute{newLedRoute(1, uint64(sentEpoch)+1, newSpan(0, 5), 1)})
		}))
	})
}
