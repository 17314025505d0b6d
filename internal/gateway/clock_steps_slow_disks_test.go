package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

// delayMetaSyncs lets the syncs of the meta nodes finish only once in each interval. It returns after count intervals.
func (f fixture) delayMetaSyncs(interval time.Duration, count int) {
	for range count {
		for _, name := range f.ListNames("meta") {
			f.StallDisk(name)
		}
		time.Sleep(interval)
		for _, name := range f.ListNames("meta") {
			f.Resume(name)
		}
	}
}

func (f fixture) requireBalanceAt(t *testing.T, readTime time.Time, expected string) {
	f.second.run("SET tessel.read_timestamp = '" + readTime.Format(time.RFC3339Nano) + "'")
	require.Equal(t, expected, f.second.run(readBalance), "the read shows another moment")
}

func TestReadAtRepeatedTimeInOutageAfterSlowSyncs(t *testing.T) {
	if knownbug.AllowFailure(t, "K338", "the read shows another moment") {
		return
	}
	checkReadInOutageAfterSlowSyncs(t, 700*time.Millisecond, false)
}

func TestReadAtRepeatedTimeInOutageAfterStepDuringSlowSyncs(t *testing.T) {
	checkReadInOutageAfterSlowSyncs(t, 500*time.Millisecond, true)
}

func TestReadAtRepeatedTimeInOutageAfterStepDuringStalls(t *testing.T) {
	if knownbug.AllowFailure(t, "K338", "the read shows another moment") {
		return
	}
	checkReadInOutageAfterSlowSyncs(t, 1500*time.Millisecond, true)
}

func checkReadInOutageAfterSlowSyncs(t *testing.T, syncInterval time.Duration, isSlowAtStep bool) {
	const step = -time.Minute
	var offset atomic.Int64
	options := testcluster.Options{MetaCount: 3, Retention: 10 * time.Minute, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	runOperationsTest(t, options, func(t *testing.T, f fixture) {
		time.Sleep(-step)
		f.first.run(addToBalance)
		time.AfterFunc(time.Second, func() { offset.Store(int64(step)) })
		if !isSlowAtStep {
			time.Sleep(2 * time.Second)
		}
		leaderName := f.GetMetaLeaderName()
		f.delayMetaSyncs(syncInterval, 12)
		f.Crash(leaderName)
		for _, name := range f.ListNames("meta") {
			f.Isolate(name)
		}
		time.Sleep(2 * time.Second)
		readTime := time.Now().Add(step)
		time.Sleep(2 * time.Second)
		f.Network.Heal()
		f.first.run(readBalance)
		f.requireBalanceAt(t, readTime, "101")
	})
}

func TestReadAtTimeInStallBeforeStepBack(t *testing.T) {
	checkReadInStallBeforeStepBack(t, 1, 1800*time.Millisecond, func(fixture) {})
}

func TestReadAtTimeInStallBeforeStepBackAndFailover(t *testing.T) {
	if knownbug.ExpectFailure(t, "K339", "is in the future") {
		return
	}
	checkReadInStallBeforeStepBack(t, 3, 4*time.Second, func(f fixture) { f.Restart(f.GetMetaLeaderName()) })
}

func checkReadInStallBeforeStepBack(t *testing.T, metaCount int, stall time.Duration, endStall func(fixture)) {
	var offset atomic.Int64
	options := testcluster.Options{MetaCount: metaCount, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	runOperationsTest(t, options, func(t *testing.T, f fixture) {
		readTime := time.Now().Add(stall - 200*time.Millisecond)
		time.AfterFunc(stall-100*time.Millisecond, func() { offset.Store(int64(-time.Minute)) })
		f.delayMetaSyncs(stall, 1)
		endStall(f)
		time.Sleep(3 * time.Second)
		f.first.run(addToBalance)
		f.requireBalanceAt(t, readTime, "100")
	})
}
