package timetravel_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestReadTimestampSurvivesClockJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		f := harness.StartFixture(t, testcluster.Options{
			MetaCount: 1, Retention: 10 * time.Minute, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) },
		})
		f.First.Run(harness.AccountsSchema)
		f.First.Run(harness.AddToBalance)
		read := fmt.Sprintf("SET tessel.read_timestamp = '%d'; %s; RESET tessel.read_timestamp", f.First.ShowLastCommitTS(), harness.ReadBalance)
		f.First.Run(harness.AddToBalance)
		f.First.RequireResult(read, "101")
		offset.Store(int64(time.Hour))
		time.Sleep(2 * time.Second)
		f.First.RequireResult(read, "101")
		f.First.RequireError(fmt.Sprintf("SET tessel.read_timestamp = '%d'", protocol.Timestamp(f.First.ShowLastCommitTS()).Add(-11*time.Minute)), sqlerror.SnapshotTooOld)
	})
}

func TestNewMetaLeaderRefusesTimestampBeyondRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = time.Minute
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, Retention: retention})
		time.Sleep(25 * time.Second) // The safe point is raised every 15 s.
		f.Crash("meta-1")
		f.Restart("meta-1")
		f.First.Run(harness.AccountsSchema)
		readTS := protocol.NewTimestamp(time.Now()).Add(-retention - time.Second)
		_, err := f.First.Exec(t.Context(), fmt.Sprintf("SET tessel.read_timestamp = '%d'", readTS))
		require.Equal(t, sqlerror.SnapshotTooOld, harness.GetCode(err), "the timestamp was accepted")
	})
}

func TestRetentionWindowContinuesAcrossMetaLeaders(t *testing.T) {
	for _, jump := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("jump=", jump), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const retention, outage, margin = time.Minute, 10 * time.Second, 2 * time.Second
				var offset atomic.Int64
				f := harness.StartFixture(t, testcluster.Options{
					MetaCount: 3, Retention: retention, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) },
				})
				f.First.Run(harness.AccountsSchema)
				f.First.Run(harness.AddToBalance)
				expiry := time.Now().Add(retention)
				set := fmt.Sprintf("SET tessel.read_timestamp = '%d'", f.First.ShowLastCommitTS())
				time.Sleep(25 * time.Second)
				f.Crash(f.GetMetaLeaderName())
				for _, name := range f.ListNames("meta") {
					f.Isolate(name)
				}
				time.Sleep(outage)
				offset.Store(int64(jump))
				f.Network.Heal()
				time.Sleep(time.Until(expiry) - margin)
				f.First.RequireResult(set+";"+harness.ReadBalance+"; RESET tessel.read_timestamp", "101")
				time.Sleep(time.Until(expiry) + margin)
				f.First.RequireError(set, sqlerror.SnapshotTooOld)
			})
		})
	}
}

func TestUnreportedSnapshotSurvivesMetaOutage(t *testing.T) {
	testSnapshotAfterMetaOutage(t, 0)
	testSnapshotAfterMetaOutage(t, 4*time.Second)
}

func testSnapshotAfterMetaOutage(t *testing.T, gatewaySilence time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 8 * time.Second
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3, Retention: retention})
		f.First.Run(harness.AccountsSchema)
		time.Sleep(retention)
		f.First.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+harness.ReadBalance, "100")
		f.Second.Run(harness.AddToBalance)
		f.Network.Partition(f.ListNames("gateway"), f.ListNames("meta"))
		time.Sleep(gatewaySilence)
		f.Crash(f.GetMetaLeaderName())
		for _, name := range f.ListNames("meta") {
			f.Isolate(name)
		}
		time.Sleep(retention + 3*time.Second)
		f.Network.Heal()
		time.Sleep(retention)
		f.First.RequireResult(harness.SumBalances, "300")
	})
}
