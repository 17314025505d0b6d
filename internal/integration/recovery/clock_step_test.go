package recovery_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// K1472: the oracle then runs at 7/8 of real time, which an idle store took for the time lost in an outage of meta.
func TestFailoverAfterBackwardClockStepMeetsItsBound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
		f.IsPlacementPaused.Store(true)
		f.First.Run(harness.AccountsSchema)
		// Each store gets a timestamp before the step.
		for _, name := range f.ListNames("store") {
			f.TransferTableLeader("accounts", name)
			f.First.Run(incrementAccount)
		}
		offset.Store(int64(-time.Minute))
		time.Sleep(time.Minute)
		f.Crash(f.GetStoreName(f.FindRegion(harness.AccountsKey).Leader))
		require.LessOrEqual(t, measureMaxLatency(f.First, incrementAccount, time.Millisecond), failoverBound)
	})
}
