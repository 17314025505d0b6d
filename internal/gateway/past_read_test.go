package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestReadTimestampSurvivesClockJump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		f := startFixture(t, testcluster.Options{
			MetaCount: 1, Retention: 10 * time.Minute, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) },
		})
		f.first.run(accountsSchema)
		f.first.run(addToBalance)
		read := fmt.Sprintf("SET tessel.read_timestamp = '%d'; %s; RESET tessel.read_timestamp", f.first.showLastCommitTS(), readBalance)
		f.first.run(addToBalance)
		f.first.requireResult(read, "101")
		offset.Store(int64(time.Hour))
		time.Sleep(2 * time.Second)
		f.first.requireResult(read, "101")
		f.first.requireError(fmt.Sprintf("SET tessel.read_timestamp = '%d'", protocol.Timestamp(f.first.showLastCommitTS()).Add(-11*time.Minute)), sqlerror.SnapshotTooOld)
	})
}
