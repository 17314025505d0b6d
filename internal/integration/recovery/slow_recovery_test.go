package recovery_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

const (
	incrementAccount = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
	failoverBound    = 1500 * time.Millisecond
)

// measureMaxLatency repeats sql for at least duration.
func measureMaxLatency(client harness.Client, sql string, duration time.Duration) (maxLatency time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		startTime := time.Now()
		client.Run(sql)
		maxLatency = max(maxLatency, time.Since(startTime))
	}
	return maxLatency
}

// The election and the first entry of the new leader each wait for syncs, after the detection of the failure.
func TestFailoverWithSlowDisksMeetsItsBound(t *testing.T) {
	if knownbug.ExpectFailure(t, "K34", "latency during the failover") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const syncDuration = 180 * time.Millisecond
		var areSyncsSlow atomic.Bool
		defer areSyncsSlow.Store(false)
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, WrapFS: func(name string, fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData && areSyncsSlow.Load() && strings.HasPrefix(name, "store") {
					time.Sleep(syncDuration)
				}
				return nil
			}))
		}})
		f.IsPlacementPaused.Store(true)
		f.First.Run(harness.AccountsSchema)
		areSyncsSlow.Store(true)
		require.Less(t, measureMaxLatency(f.First, incrementAccount, 2*time.Second), failoverBound, "latency without a fault")
		f.Isolate(f.GetStoreName(f.FindRegion(harness.AccountsKey).Leader))
		require.LessOrEqual(t, measureMaxLatency(f.First, incrementAccount, 2*time.Second), failoverBound, "latency during the failover")
	})
}

// A scan needs a timestamp, and the outcomes of the commits in flight. Both wait for the detection of the failure.
func TestScansTakeAtMostThreeTimesAsLongAtTheLossOfAZone(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1041", "latency at the loss") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const zoneCount, scan = 3, "SELECT sum(balance) FROM accounts"
		f := harness.StartFixture(t, testcluster.Options{MetaCount: zoneCount, StoreCount: zoneCount, ZoneCount: zoneCount})
		f.IsPlacementPaused.Store(true)
		f.First.Run(harness.AccountsSchema)
		f.Network.SetDelay(func(string, string) time.Duration { return 5 * time.Millisecond })
		defer f.KeepRunning(func(int) string { return incrementAccount })()
		usualLatency := measureMaxLatency(f.First, scan, time.Second)
		for _, name := range []string{f.GetStoreName(f.FindRegion(harness.AccountsKey).Leader), f.GetMetaLeaderName()} {
			f.Isolate(name)
		}
		require.LessOrEqual(t, measureMaxLatency(f.First, scan, time.Second), 3*usualLatency, "latency at the loss")
	})
}
