package routing_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/routing"
	"tessel/internal/timeutil"
)

// runRace races a request of store that takes duration against an immediate alternative.
func runRace(t *testing.T, store *routing.Store, duration time.Duration) (isAlternative bool, elapsed time.Duration) {
	start := time.Now()
	result, isAlternative, err := routing.Race[bool]{
		Node: store,
		Request: func(ctx context.Context) (bool, error) {
			timeutil.Sleep(ctx, duration)
			return false, ctx.Err()
		},
		Alternative: func(context.Context) (bool, bool) { return true, true },
	}.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, isAlternative, result)
	return isAlternative, time.Since(start)
}

func TestOnlyAStallStartsTheAlternative(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, nil)
		store := router.GetStore(1)
		isAlternative, _ := runRace(t, store, time.Second)
		require.False(t, isAlternative, "the store answers pings")

		mock.Network.Block("store-1", "client")
		isAlternative, elapsed := runRace(t, store, time.Second)
		require.True(t, isAlternative)
		require.Less(t, elapsed, 20*time.Millisecond)
		require.True(t, store.IsStalled())
		_, elapsed = runRace(t, store, time.Second)
		require.Zero(t, elapsed, "the stall is known")

		mock.Network.Heal()
		time.Sleep(time.Millisecond)
		require.False(t, store.IsStalled())
	})
}

func TestLongRequestOutlastsAShortStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, nil)
		time.AfterFunc(time.Second, func() { mock.Network.Block("store-1", "client") })
		time.AfterFunc(1400*time.Millisecond, mock.Network.Heal)
		isAlternative, _ := runRace(t, router.GetStore(1), 3*time.Second)
		require.False(t, isAlternative)
	})
}

func TestSlowPingsOfAllStoresRaiseTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, mock := startRouter(t, nil)
		mock.Network.SetDelay(func(_, _ string) time.Duration { return 20 * time.Millisecond })
		for range 50 {
			runRace(t, router.GetStore(1), 100*time.Millisecond)
			time.Sleep(100 * time.Millisecond)
		}
		isAlternative, _ := runRace(t, router.GetStore(1), 100*time.Millisecond)
		require.False(t, isAlternative)
	})
}
